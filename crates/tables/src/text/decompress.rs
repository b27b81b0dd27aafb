//! gzip and zstd, a buffer at a time. A file may hold many frames, and must not end inside one.

use std::io;

use flate2::{Decompress, FlushDecompress, Status};
use serde::{Deserialize, Serialize};
use zstd::stream::raw::{self, Operation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Compression {
    Plain,
    Gzip,
    Zstd,
}

impl Compression {
    /// From an option or a file's ending.
    pub fn named(name: &str) -> Option<Compression> {
        match name.to_ascii_lowercase().as_str() {
            "" | "none" | "uncompressed" => Some(Compression::Plain),
            "gz" | "gzip" => Some(Compression::Gzip),
            "zst" | "zstd" => Some(Compression::Zstd),
            _ => None,
        }
    }

    /// From a file's first bytes. Text never starts with these.
    pub fn announced_by(start: &[u8]) -> Result<Option<Compression>, &'static str> {
        match start {
            [0x1f, 0x8b, ..] => Ok(Some(Compression::Gzip)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Ok(Some(Compression::Zstd)),
            [0xfd, b'7', b'z', b'X', b'Z', ..]
            | [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', ..]
            | [b'P', b'K', 3, 4, ..]
            | [0x04, 0x22, 0x4d, 0x18, ..] => Err("it is compressed, but not with gzip or zstd: unpack it first"),
            [b'P', b'A', b'R', b'1', 0x15, ..] => Err("it is a Parquet file"),
            _ => Ok(None),
        }
    }
}

pub(super) struct Decompressor {
    codec: Codec,
    is_inside_frame: bool,
}

enum Codec {
    Plain,
    Gzip(Decompress),
    Zstd(raw::Decoder<'static>),
}

const GZIP_WINDOW_BITS: u8 = 15;

impl Decompressor {
    pub fn new(compression: Compression) -> io::Result<Decompressor> {
        let codec = match compression {
            Compression::Plain => Codec::Plain,
            Compression::Gzip => Codec::Gzip(Decompress::new_gzip(GZIP_WINDOW_BITS)),
            Compression::Zstd => Codec::Zstd(raw::Decoder::new()?),
        };
        Ok(Decompressor { codec, is_inside_frame: false })
    }

    /// Returns the bytes read and written. Both are zero only when more input is needed.
    pub fn run(&mut self, input: &[u8], output: &mut [u8]) -> io::Result<(usize, usize)> {
        if input.is_empty() && !self.is_inside_frame {
            return Ok((0, 0));
        }
        match &mut self.codec {
            Codec::Plain => {
                let length = input.len().min(output.len());
                output[..length].copy_from_slice(&input[..length]);
                Ok((length, length))
            }
            Codec::Gzip(gzip) => {
                let before = (gzip.total_in(), gzip.total_out());
                self.is_inside_frame = gzip.decompress(input, output, FlushDecompress::None)? != Status::StreamEnd;
                let progress = ((gzip.total_in() - before.0) as usize, (gzip.total_out() - before.1) as usize);
                if !self.is_inside_frame {
                    *gzip = Decompress::new_gzip(GZIP_WINDOW_BITS);
                }
                Ok(progress)
            }
            Codec::Zstd(zstd) => {
                let status = zstd.run_on_buffers(input, output)?;
                self.is_inside_frame = status.remaining != 0;
                Ok((status.bytes_read, status.bytes_written))
            }
        }
    }

    pub fn is_inside_frame(&self) -> bool {
        self.is_inside_frame
    }
}
