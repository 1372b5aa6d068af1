# Confining SQL

## Problem

Engines were forked from the bulk service. So they had its memory (the stores' passwords), its environment (the cluster's secret,
provider keys), the node's files, and the readers' socket, which takes pickles. Only DuckDB's `enable_external_access` stood between a
query and those. DuckDB's security page says that it has no privilege boundary, and asks for a sandbox of the operating system.

## Options

| Option | Verdict |
|---|---|
| Clear the environment after the fork | The strings stay in memory, and the key files on disk. |
| User namespaces, or bubblewrap | Not tried. They need a permission that containers and some distributions withhold. |
| Landlock alone | Not enough: it needs Linux 5.13, and its early versions leave sockets and signals open. |
| A new program with an empty environment, and a seccomp list of allowed calls without `open` | Chosen. One mechanism covers files, the network and other processes. `pyseccomp` is a thin binding of the system's libseccomp. |

Without `open`, every lazy import must happen before the fork, so the parent runs a query in each format first.

The engine can then reach no reader, and asks the API process for each partition. That also made it possible to pin a chain only
when the plan needs it. What a confined process sends is MessagePack with a schema, or bytes that only another confined process opens.
Its standard error is a pipe, since an inherited terminal or log could be read. The pid that it reports is checked before it is signaled.

Engines and fragment processes serve one query after another, of any key. All keys may read all events, so nothing leaks between
them but a query's text. A process that an exploit has taken over could falsify later results, though. A process per query would prevent
that at 30 to 60 ms each. Even a database per query took 44% of a small query's engine time, so each now gets only a connection.

## Spilling

`ORDER BY` over a large export needs a disk. Export engines get the file calls too, and Landlock limits those to one directory.

- Landlock applies to one thread and its later ones. The dispatcher's watchdog thread was started earlier, so it now starts afterwards.
- DuckDB failed to open: it could `stat` `/proc/self/cgroup` but not read it. Those files are now readable.
- A test showed that an import of the seccomp library after Landlock fails, which would have left the process without its filter.

## A dead chain

`chain` is a constant in each chain's view, so DuckDB's optimizer removes the scans that a predicate excludes, also through joins and
aggregates. `EXPLAIN` does not name an Arrow scan, so the engine explains the query over tables that each have a filter with their name.
Empty ordinary tables would not do: the optimizer removes those by their statistics.

## Errors in an export

A trailer needs the final chunk, after which a client takes the body for whole. So the error is a last line of JSON, and the connection
closes without that chunk. The command reads the line back from its temporary file.
