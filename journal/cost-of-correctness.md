# What the correctness fixes cost a read and a save

420af68 against 41657d2, alternately, three runs each, on an otherwise idle machine of 32 cores. Each run starts 7 servers of 7 operators on loopback with
`mirrormesh-testnet up`, and times the command with its process start. The table has the range of the three runs, in ms.

| Command | 420af68 | 41657d2 |
|---|---|---|
| `publish` of 16 KiB, mean of 40 | 50.8 to 52.0 | 48.8 to 53.4 |
| `publish` of 10,000 files of 20 kB | 4,468 to 5,411 | 4,219 to 4,485 |
| The same again, unchanged | 791 to 917 | 1,098 to 1,141 |
| `publish` of 512 MiB | 3,754 to 5,972 | 3,448 to 3,777 |
| `get` of 16 KiB, mean of 100 | 16.0 to 19.5 | 18.2 to 19.4 |
| `ls`, mean of 50 | 45.6 to 53.7 | 48.3 to 51.2 |
| `get -r` of the 10,000 files | 2,172 to 2,259 | 2,128 to 2,466 |
| `get` of 512 MiB, mean of 3 | 143 to 160 | 147 to 163 |

Only the unchanged publication is clearly slower, by about a third, because two holders hash each file. Loopback hides added round trips:
[confirmation.md](confirmation.md) has those on an emulated wide area. No larger mesh and no high read rate was measured.

## After the later fixes

420af68 against c61d724, with the same method, in ms. Downloads wrote to a disk, so their rows are not comparable with those above.

| Command | 420af68 | c61d724 |
|---|---|---|
| `publish` of 16 KiB, mean of 40 | 46.7 to 53.0 | 49.6 to 56.7 |
| `publish` of 10,000 files of 20 kB | 4,359 to 5,587 | 3,969 to 4,716 |
| The same again, unchanged | 828 to 926 | 660 to 803 |
| `publish` of 512 MiB | 3,965 to 6,000 | 4,427 to 4,981 |
| `get` of 16 KiB, mean of 100 | 16.9 to 20.4 | 20.3 to 22.3 |
| `ls`, mean of 50 | 20.3 to 21.3 | 22.5 to 22.6 |
| `get -r` of the 10,000 files | 2,206 to 2,290 | 2,289 to 2,521 |
| `get` of 512 MiB, mean of 3 | 347 to 1,815 | 337 to 450 |
| The same over another file of that size | 473 to 1,789 | 823 to 1,256 |

`mirrormesh-testnet benchmark --cases mixed,partition --duration 20s --warmup 5s` has 60 servers and 20,000 reads a second. It also ran alternately, three times each. No read failed or was wrong.

| CPU time for each read, in µs | 420af68 | c61d724 |
|---|---|---|
| Servers, mixed | 381 to 408 | 418 to 435 |
| Servers, during a partition | 336 to 383 | 450 to 485 |
| Clients, mixed | 430 to 439 | 403 to 452 |
| Clients, during a partition | 412 to 449 | 448 to 520 |

The servers' medians rose by 7% and 24%. The cause was not traced. The host took CPU time from several runs, so their latencies say little.
