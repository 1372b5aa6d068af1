# Parameters, wide integers and the children table

**Parameters are constants of the syntax tree.** DuckDB's own parameters would bypass the checks that make constants exact, lower the case of addresses and reach the indexes. Numbers stay JSON text until then, since a
float would round them. An integer constant in `ORDER BY` is a column's position, so a parameter there is refused.

**`decimal` has 38 digits, not 76.** Arrow's `decimal256` would hold more values, but not all of 256 bits either, and the reason for the option is that notebooks read the column correctly. As far as we know, Polars does not read it and DuckDB reads it as a
`DOUBLE`; neither was tried. An overflow ends the export with the value in the message. All V3 swaps of a simulated chain of 40 million events fit, `sqrtPriceX96` included.

**pandas is not a development dependency.** pyarrow imports it wherever it is installed, which would change the start time and the memory of every process under test. The test of the manual installs it into a directory of its own.

**Other tables than event tables are read whole by the engine,** which filters and aggregates them. That needs one method for each kind of table. A count of 180,000 children by source takes 0.8 s, with the command's start.
