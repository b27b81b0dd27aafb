//! Decompresses a page into the room that its header asked for, and no further.
//!
//! The library compares a page with its header only afterwards, when a megabyte of gzip has become a gigabyte.

use std::cell::RefCell;
use std::io::{self, Cursor, Read};

use parquet::basic::Compression;
use parquet::column::page::Page;
use parquet::errors::{ParquetError, Result};

const BROTLI_BUFFER_BYTES: usize = 32 << 10;

thread_local! {
    /// Making one for each page would add 2% to a scan.
    static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

pub(super) fn decompress(page: &mut Page, compression: Compression, bytes: usize) -> Result<()> {
    let (buffer, levels) = match page {
        _ if compression == Compression::UNCOMPRESSED => return Ok(()),
        Page::DataPageV2 { is_compressed: false, .. } => return Ok(()),
        Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
            (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
        }
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let misfit = || ParquetError::General("a page is not of the size that its header gives".into());
    let (levels, input) = buffer.split_at_checked(levels).filter(|_| levels <= bytes).ok_or_else(misfit)?;
    let mut output = Vec::with_capacity(bytes);
    output.extend_from_slice(levels);
    let room = bytes - levels.len();
    if room > 0 && append(&mut output, room, input, compression)? != room {
        return Err(misfit());
    }
    *buffer = output.into();
    Ok(())
}

/// Returns how many bytes came, or one more than there is `room` for.
fn append(output: &mut Vec<u8>, room: usize, input: &[u8], compression: Compression) -> io::Result<usize> {
    let start = output.len();
    if let Compression::ZSTD(_) = compression {
        let mut output = Cursor::new(output);
        output.set_position(start as u64);
        return ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(input, &mut output));
    }
    output.resize(start + room, 0);
    let output = &mut output[start..];
    match compression {
        Compression::SNAPPY => Ok(snap::raw::Decoder::new().decompress(input, output)?),
        Compression::GZIP(_) => fill(output, flate2::bufread::MultiGzDecoder::new(input)),
        Compression::BROTLI(_) => fill(output, brotli::Decompressor::new(input, BROTLI_BUFFER_BYTES)),
        Compression::LZ4_RAW => lz4_block(input, output),
        // Writers have meant three things by this name.
        Compression::LZ4 => (hadoop_lz4(input, output).ok_or(()))
            .or_else(|()| fill(output, lz4_flex::frame::FrameDecoder::new(input)))
            .or_else(|_| lz4_block(input, output)),
        _ => Err(io::Error::other(format!("{compression} cannot be read"))),
    }
}

fn fill(output: &mut [u8], mut input: impl Read) -> io::Result<usize> {
    input.read_exact(output)?;
    Ok(output.len() + input.read(&mut [0])?)
}

fn lz4_block(input: &[u8], output: &mut [u8]) -> io::Result<usize> {
    lz4_flex::decompress_into(input, output).map_err(io::Error::other)
}

/// Each block follows its two sizes, whole and compressed.
fn hadoop_lz4(mut input: &[u8], output: &mut [u8]) -> Option<usize> {
    let mut length = 0;
    while !input.is_empty() {
        let mut size = || Some(u32::from_be_bytes(*input.split_off(..4)?.first_chunk()?) as usize);
        let (whole, stored) = (size()?, size()?);
        length += lz4_block(input.split_off(..stored)?, &mut output[length..]).ok().filter(|&made| made == whole)?;
    }
    Some(length)
}
