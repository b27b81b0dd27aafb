//! Fuzzes the decoder against libzstd. `FUZZ_SEEDS=FROM..TO` runs other seeds than the usual ones.

use std::io::{self, Write};
use std::ops::Range;

use rand::prelude::*;
use zstd::zstd_safe::CParameter;

use crate::Decoder;

/// Longer than any header.
const HEADER_BYTES: usize = 18;

#[cfg(target_arch = "x86_64")]
thread_local!(pub static BLOCKS_FROM_LANES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

fn seeds(usual: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("FUZZ_SEEDS") else { return 0..usual };
    let (from, to) = seeds.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

fn up_to_bits(random: &mut StdRng, bits: u32) -> usize {
    let bits = random.random_range(0..=bits);
    random.random_range(1..=1 << bits)
}

/// Stretches of records, noise of a few or many letters, runs, and copies from near and far.
fn text(random: &mut StdRng, bits: u32) -> Vec<u8> {
    let (length, mut text) = (up_to_bits(random, bits) + up_to_bits(random, bits) - 2, Vec::new());
    let (kinds, stretch_bits) = ([(); 3].map(|()| random.random_range(0..6)), random.random_range(3..19));
    while text.len() < length {
        let end = text.len() + up_to_bits(random, stretch_bits);
        let (kind, letters, distance) = (*kinds.choose(random).unwrap(), up_to_bits(random, 8), up_to_bits(random, 22));
        while text.len() < end {
            match kind {
                0 | 1 => {
                    let (id, value, event) = (text.len(), up_to_bits(random, 30), ["IN", "SORTED"].choose(random));
                    writeln!(text, r#"{{"id":{id},"value":{value},"event":{event:?}}}"#).unwrap()
                }
                2 => text.push(random.random_range(0..letters) as u8),
                3 => text.push((random.random::<u32>().leading_zeros() as usize + letters) as u8),
                4 => text.push(letters as u8),
                _ => text.push(text.len().checked_sub(distance).map_or(7, |from| text[from])),
            }
        }
    }
    text.truncate(length);
    text
}

fn compress(random: &mut StdRng, text: &[u8], has_checksum: bool) -> Vec<u8> {
    let level = *[-5, -1, 1, 1, 2, 3, 3, 5, 7, 9, 13, 16, 19].choose(random).unwrap();
    let mut encoder = zstd::Encoder::new(Vec::new(), if text.len() > 1 << 19 { level.min(7) } else { level }).unwrap();
    encoder.include_checksum(has_checksum).unwrap();
    encoder.set_pledged_src_size(random.random_bool(0.5).then_some(text.len() as u64)).unwrap();
    let parameters = [
        CParameter::WindowLog(random.random_range(10..=23)),
        CParameter::MinMatch(random.random_range(3..=7)),
        CParameter::TargetCBlockSize(random.random_range(1340..20_000)),
    ];
    parameters.into_iter().filter(|_| random.random_bool(0.4)).for_each(|it| encoder.set_parameter(it).unwrap());
    for part in text.chunks(up_to_bits(random, 24).max(text.len() / 200)) {
        encoder.write_all(part).unwrap();
        encoder.flush().unwrap();
    }
    encoder.finish().unwrap()
}

/// A decoder that takes even small frames itself, where it can.
fn eager() -> Decoder {
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_mut))]
    let mut decoder = Decoder::new().unwrap();
    #[cfg(target_arch = "x86_64")]
    decoder.own.0.get_or_insert_default();
    decoder
}

/// Feeds and drains the decoder in parts of random sizes. Says too whether libzstd took part.
fn decompress(random: &mut StdRng, decoder: &mut Decoder, mut input: &[u8]) -> io::Result<(Vec<u8>, bool)> {
    let (mut text, mut buffer, mut used_library) = (Vec::new(), vec![0; up_to_bits(random, 18)], false);
    let input_bits = random.random_range(0..21);
    loop {
        let offered = up_to_bits(random, input_bits) + if decoder.is_inside_frame() { 0 } else { HEADER_BYTES };
        if random.random() {
            let (kept, wanted) = (text.len().min(up_to_bits(random, 17) - 1), up_to_bits(random, 18));
            let (read, place) = decoder.run_in_place(&input[..offered.min(input.len())], kept, wanted)?;
            input = &input[read..];
            if let Some(place) = place {
                let (old, new) = decoder.text()[place].split_at(kept);
                assert!(text.ends_with(old) && new.len() == wanted);
                text.extend_from_slice(new);
            }
        }
        let (read, written) = decoder.run(&input[..offered.min(input.len())], &mut buffer)?;
        text.extend_from_slice(&buffer[..written]);
        (input, used_library) = (&input[read..], used_library | decoder.is_inside_library);
        if read + written == 0 {
            assert!(input.is_empty(), "the decoder is stuck");
            return if decoder.is_inside_frame() {
                Err(io::Error::other("truncated"))
            } else {
                Ok((text, used_library))
            };
        }
    }
}

#[test]
fn what_libzstd_compressed_comes_back() {
    comes_back(eager())
}

#[test]
#[cfg(target_arch = "x86_64")]
fn it_comes_back_without_avx512_too() {
    let mut decoder = eager();
    decoder.own.0.as_mut().unwrap().do_without_avx512();
    comes_back(decoder)
}

fn comes_back(mut decoder: Decoder) {
    for seed in seeds(600) {
        let random = &mut StdRng::seed_from_u64(seed);
        let text = text(random, 22);
        let frame = compress(random, &text, true);
        let (found, used_library) =
            decompress(random, &mut decoder, &frame).unwrap_or_else(|it| panic!("{seed}: {it}"));
        assert!(found == text, "seed {seed}");
        #[cfg(target_arch = "x86_64")]
        assert!(!used_library || !is_x86_feature_detected!("avx2"), "seed {seed}");
    }
}

#[test]
fn frames_of_every_kind_may_follow_each_other() {
    for seed in seeds(300) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut whole, mut file) = (Vec::new(), Vec::new());
        for _ in 0..random.random_range(1..6) {
            let (text, kind) = (text(random, 19), random.random_range(0..4));
            if kind == 0 {
                file.extend([&0x184D_2A53_u32.to_le_bytes()[..], &(text.len() as u32).to_le_bytes(), &text].concat());
            } else {
                file.extend(compress(random, &text, kind > 1));
                whole.extend(text);
            }
        }
        let mut decoder = if seed % 2 == 0 { eager() } else { Decoder::new().unwrap() };
        assert!(decompress(random, &mut decoder, &file).unwrap().0 == whole, "seed {seed}");
    }
}

#[test]
fn a_frame_without_a_checksum_goes_to_libzstd() {
    let (random, text) = (&mut StdRng::seed_from_u64(0), b"1,2,3\n".repeat(1 << 18));
    let frame = compress(random, &text, false);
    assert!(decompress(random, &mut eager(), &frame).unwrap() == (text, true));
}

fn damaged(random: &mut StdRng, frame: &[u8]) -> Vec<u8> {
    let mut damaged = frame.to_vec();
    // The tables are near the start. The first five bytes stay, since they say that there is a checksum.
    let at = 5 + (up_to_bits(random, 18) - 1) % (frame.len() - 5);
    let end = frame.len().min(at + up_to_bits(random, 10));
    match random.random_range(0..6) {
        0 => damaged.truncate(at),
        1 => damaged[at..end].fill(*[0, 255].choose(random).unwrap()),
        2 => random.fill(&mut damaged[at..end]),
        3 => drop(damaged.drain(at..end)),
        _ => damaged[at] ^= 1 << random.random_range(0..8),
    }
    damaged
}

#[test]
fn damage_gives_an_error_or_the_right_text() {
    for seed in seeds(400) {
        let random = &mut StdRng::seed_from_u64(seed);
        let text = text(random, 18);
        let frame = compress(random, &text, true);
        for _ in 0..50 {
            let damaged = damaged(random, &frame);
            if let Ok((found, _)) = decompress(random, &mut eager(), &damaged) {
                assert!(found == text, "seed {seed}");
            }
        }
    }
}

/// Most sequences are short. A few have long literals and a long match from far back, and so take more bits than one load gives,
/// or are too long for a lane.
#[test]
#[cfg(target_arch = "x86_64")]
fn blocks_that_are_decoded_side_by_side_give_the_right_text_or_an_error() {
    for seed in seeds(40) {
        let (random, mut text) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        while text.len() < 3 << 20 {
            writeln!(text, r#"{{"id":{},"value":{}}}"#, text.len(), up_to_bits(random, 30)).unwrap();
            if random.random_bool(0.002) {
                let (start, length) = (random.random_range(0..text.len()), up_to_bits(random, 17));
                text.extend((0..up_to_bits(random, 15)).map(|_| random.random::<u8>()));
                text.extend_from_within(start..text.len().min(start + length));
            }
        }
        let frame = compress(random, &text, true);
        assert!(decompress(random, &mut eager(), &frame).unwrap().0 == text, "seed {seed}");
        for _ in 0..20 {
            let damaged = damaged(random, &frame);
            assert!(decompress(random, &mut eager(), &damaged).ok().is_none_or(|found| found.0 == text), "seed {seed}");
        }
    }
    assert_eq!(BLOCKS_FROM_LANES.get() > 0, crate::own::processor::Vectors::detect().gather_quickly());
}

/// A block that the lanes get wrong mostly goes the other way, which the other tests would not notice.
#[test]
#[cfg(target_arch = "x86_64")]
fn the_lanes_take_every_block_of_plain_records() {
    const BLOCKS: usize = 32;
    let (random, mut text) = (&mut StdRng::seed_from_u64(0), Vec::new());
    while text.len() < BLOCKS << 17 {
        writeln!(text, r#"{{"id":{},"value":{}}}"#, text.len(), up_to_bits(random, 30)).unwrap();
        if random.random_bool(0.0005) {
            let start = random.random_range(0..text.len());
            text.extend((0..5000).map(|_| random.random::<u8>()));
            text.extend_from_within(start..start + 5000);
        }
    }
    let mut encoder = zstd::Encoder::new(Vec::new(), 3).unwrap();
    encoder.include_checksum(true).unwrap();
    for block in text.chunks(100_000).take(BLOCKS) {
        encoder.write_all(block).and_then(|()| encoder.flush()).unwrap();
    }
    let (frame, mut decoder, mut buffer, mut read) = (encoder.finish().unwrap(), eager(), vec![0; 1 << 17], 0);
    while read < frame.len() {
        read += decoder.run(&frame[read..], &mut buffer).unwrap().0;
    }
    assert_eq!(
        BLOCKS_FROM_LANES.get(),
        if crate::own::processor::Vectors::detect().gather_quickly() { BLOCKS } else { 0 }
    );
}
