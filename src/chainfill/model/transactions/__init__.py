"""Transaction fields: their stored rows, and their output beside logs."""
