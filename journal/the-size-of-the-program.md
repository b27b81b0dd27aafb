# The size of the program

**Problem.** The program had grown to over 240 MB, and its first build took about 100 CPU-minutes.

**Our guess was unused features**, and it was wrong. `cargo tree -e features` found only two of DataFusion's: its Parquet source,
and its decompressors for xz and bzip2. Dropping them removes ten crates, but their symbols were under a megabyte or so, since the
linker already discards what is never called. The Delta library insists on a second TLS provider, of about 2 MB.

**The symbols showed the cause.** 35 MB were functions of `sqlparser`'s syntax tree, which has little code of its own. There were 132
copies of the function that drops a statement, and 67 of the one that hashes it: one for each of the 16 codegen units of each crate
that uses a logical plan.

| Same source | Program | Stripped |
|---|---|---|
| Before | 241 MB | about 190 |
| Without those features, and one codegen unit for each dependency (9aaed8e) | 174 | 142 |
| And the linker's folding of identical code | 170 | 139 |

The wheel is 57 MB. A cold build took about 65 CPU-minutes, measured in two parts on a loaded machine. The nightly job on 100 million
scans took 77, 80 and 77 s of CPU, against 85, 75 and 77 before, in turns.

**The price** is that one dependency can no longer use several cores. The longest took about seven minutes at a load of over 100,
while the crates after it were being compiled. On 32 shared cores, a cold build of CI reached DataFusion's last crates after about 16
minutes with one unit, and about 11 with sixteen. The host was taking a quarter of the cores' time when we looked, and at a calmer time
sixteen units got there in 4, so these two runs are weak evidence. **The single unit was taken out again** to keep CI short until a quiet
machine has decided it, and only the features stay dropped. A build for publishing can
ask for it with `--config 'profile.release.package."*".codegen-units=1'`.

Folding was not kept: 2% is not worth a flag that only some linkers know. Link-time optimization would remove more copies, but every test
program would pay for it. It was not tried.
