# The Python package runs the program

**Problem.** Installing took a Rust toolchain and over an hour of CPU, and Python could reach only a running cluster,
through a third party's driver.

| Option | For | Against |
|---|---|---|
| An extension module (PyO3) | No process for each call | Workers are processes, so the wheel would hold the engine twice. Our allocator and signal handlers would live in the user's interpreter |
| A Flight SQL client, and `reweave up` behind it | Workers stay warm | A second native dependency. It does not outlast a change of coordinator, and shows no progress |
| **Each call runs `reweave run --format arrow`** | Retries, cancelling, credentials and messages are the command's own | A local call starts its workers anew |

Only the last was built; the others were rejected on these grounds, without measurements. The result is a
`pyarrow.Table` over a mapped temporary file, since a class of our own would only repeat its methods.

The hidden flag `--embedded` makes the program write progress as JSON, which Python draws. Leaving the terminal to the
program would have hidden the error's text from the exception, and would do nothing for a notebook. When that write
fails, Python has died, and the program cancels its job.

**The test does not compile.** `maturin build` asks for the same features as `cargo build --workspace`, so it reuses
every dependency. But it moves `target/release/reweave` while it works, under the other tests. So
[the test](../tests/project/test_wheel.py) gives maturin a `cargo` that answers the one build command with a copy of the program
already built. Packaging, installing and all that follows are real.

**Measured** at 14c3bf1, on a busy machine of 32 cores. After `cargo build --release --workspace`, `maturin build
--release` compiled nothing and took 12 s. The wheel is 78 MB, and installing it with PyArrow took 5 s. A local `SELECT 42`
takes 0.1 s with four workers and 0.3 s with 32, which is what starting them anew costs.

The program is 247 MB, or 194 MB stripped. No feature of a dependency has been dropped, and by the symbols' sizes that
would gain little: DataFusion's bzip2, xz and BLAKE code is 0.2 MB, and the second TLS library that Delta's kernel brings
is 1.4 MB. Code for `sqlparser`'s types is 35 MB and for Arrow's arrays 11 MB. That is probably generic code compiled
many times over, so link-time optimization is the thing to try.
