//! Times the decoder against libzstd, in turns, on some files.
//!
//! `cargo run --release --workspace --example unzstd -- FILE.zst...`

use std::time::Instant;

use zstd::stream::raw::{self, Operation};

/// The seconds that a file takes, and the bytes of its text.
fn time(file: &[u8], mut run: impl FnMut(&[u8], &mut [u8]) -> (usize, usize)) -> (f64, usize) {
    let (start, mut buffer, mut rest, mut bytes) = (Instant::now(), vec![0; 128 << 10], file, 0);
    while !rest.is_empty() {
        let (read, written) = run(&rest[..rest.len().min(1 << 20)], &mut buffer);
        (rest, bytes) = (&rest[read..], bytes + written);
    }
    (start.elapsed().as_secs_f64(), bytes)
}

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let (file, mut turns) = (std::fs::read(&path)?, Vec::new());
        for _ in 0..15 {
            let (mut ours, mut library) = (reweave_unzstd::Decoder::new()?, raw::Decoder::new()?);
            let (own, bytes) = time(&file, |input, output| ours.run(input, output).unwrap());
            let (other, _) = time(&file, |input, output| {
                library.run_on_buffers(input, output).map(|it| (it.bytes_read, it.bytes_written)).unwrap()
            });
            turns.push((own / other, own * 1e9 / bytes as f64));
        }
        turns.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (ratio, nanoseconds) = turns[turns.len() / 2];
        println!("{path}: {ratio:.3} of libzstd's time, {nanoseconds:.3} ns a byte");
    }
    Ok(())
}
