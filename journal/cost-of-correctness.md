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
