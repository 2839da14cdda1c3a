# Revising a precondition

A command that shared no path with another still failed beside it. Its precondition names its paths only approximately: by one range, patterns whose comparison has a budget, and a Bloom filter.
Each rejection caused a whole new plan, during which the other wrote more. A model tester found this, and a model made and tested the change. The format stays as it is.

| Option | Verdict |
|---|---|
| A larger budget or filter | A new format, and only moves the limit |
| Fence without a check, and compare afterwards | The publication would be certified before its conflict is known |
| Only sign a later epoch | By calculation, 500 new paths for each attempt pass a filter with 1.7% false positives once in 5,000 attempts |
| Leave out the absent directories in advance | The client cannot know which of them another will write |
| **After a rejection, compare the changes exactly, sign a later epoch, and leave out the gaps that had changes** | Costs one rejected attempt, one scan of the changes and one pass over the list of the source |

A gap lies between two source paths. In a directory update it must also be wholly excluded, which the client can tell only from a pattern that ends in `/**` or `/**/*`, as those of `--exclude DIRECTORY` do.
The busiest gaps are left out until the ranges fill their 10 KiB.

A publication whose operations left its filter too little room is now staged. That concerns only commands with over 2 MiB of operations and over 16,384 unchanged paths.

My first version took one server's word that the budget was exceeded, once the path that it named had changed. A lying server could then have made a command revise for as long as anyone wrote anything. It now takes three.

`revert` still plans again, since its source derives from the manifest. [uploads.md](../docs/design/uploads.md#fences) lists the writers that can still starve a command.
