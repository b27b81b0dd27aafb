//! Seeded lines, many of them damaged, must give the rows that serde_json finds in them, whatever the projection.

use std::collections::BTreeMap;

use chrono::{DateTime, NaiveDateTime};
use itertools::Itertools;
use rand::prelude::*;
use serde_json::Value;
use serde_json::value::RawValue;

use super::*;
use crate::text::ARE_VECTORS_OFF;

const COLUMNS: &str = "big Int64; small Int16; a_rather_long_name_for_a_float Float64; words Utf8; \
    moment Timestamp(ns); yes_no Boolean; items List(Int64)";
const KEYS: [&str; 8] =
    ["big", "small", "a_rather_long_name_for_a_float", "words", "moment", "yes_no", "items", "unknown"];

fn digits(random: &mut StdRng, most: usize) -> String {
    (0..random.random_range(1..=most)).map(|_| random.random_range('0'..='9')).collect()
}

fn value(random: &mut StdRng, key: usize) -> String {
    let pick = |random: &mut StdRng, choices: &[&str]| choices.choose(random).unwrap().to_string();
    let sign = pick(random, &["", "", "-"]);
    match if random.random_bool(0.02) || key == 7 { random.random_range(0..9) } else { key } {
        0 => format!("{sign}{}", random.random::<u64>() >> random.random_range(0..64)),
        1 => format!("{sign}{}", random.random_range(0..34_000)),
        2 => {
            let (whole, exponent) =
                (random.random::<u64>() >> random.random_range(8..64), pick(random, &["", "", "", "e-7", "E+2"]));
            format!("{sign}{whole}.{}{exponent}", digits(random, 21))
        }
        3 => {
            let parts = ["a", "hub 17", "}", ",", "é", "😀", "\\n", "\\\"", "\\\\", "\\u0041", "0123456789abcdef"];
            format!("\"{}\"", (0..random.random_range(0..4)).map(|_| pick(random, &parts)).collect::<String>())
        }
        4 => {
            let year = pick(random, &["2027", "2028", "2000", "1900", "1969", "2100", "2262", "1677"]);
            let [month, day, hour, minute, second] = [13, 32, 25, 61, 60].map(|end| random.random_range(0..end));
            let fraction = if random.random() { format!(".{}", digits(random, 10)) } else { String::new() };
            let zone = pick(random, &["Z", "Z", "", "+01:30"]);
            format!("\"{year}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}{fraction}{zone}\"")
        }
        5 => pick(random, &["true", "false"]),
        6 => pick(random, &["[]", "[1, null,-3]", "[4]"]),
        7 => pick(random, &[r#"{"big":[1,{"x":"\"}"}]}"#, "{}", "\"12\"", "3.0", "1e3"]),
        _ => "null".into(),
    }
}

fn line(random: &mut StdRng) -> Vec<u8> {
    let mut keys: Vec<usize> = (0..KEYS.len()).collect();
    let (mut colon, mut comma) = (":", ",");
    match random.random_range(0..20) {
        0 => keys.shuffle(random),
        1 => keys.retain(|_| random.random()),
        2..6 => (colon, comma, _) = (" : ", ",\t", keys.drain(2..4).count()),
        _ => {}
    }
    let fields: Vec<_> = keys.iter().map(|&key| format!("\"{}\"{colon}{}", KEYS[key], value(random, key))).collect();
    let mut line = format!("{{{}}}", fields.join(comma)).into_bytes();
    damage(&mut line, random);
    line
}

/// One time in three.
fn damage(line: &mut Vec<u8>, random: &mut StdRng) {
    let (at, byte) =
        (random.random_range(0..line.len()), *b"\"\\{}[],:0 9.-+eEn\n\r\x00\x1f\x7f\xc3\xff".choose(random).unwrap());
    match random.random_range(0..12) {
        0 => line.truncate(at),
        1 => line[at] = byte,
        2 => line.insert(at, byte),
        3 => drop(line.remove(at)),
        _ => {}
    }
}

/// The value as [`show`] has it, or `None` if it is not of the column's type.
fn expected_value(key: &str, raw: &str) -> Option<String> {
    let text = if raw.starts_with('"') { serde_json::from_str::<String>(raw).ok()? } else { raw.to_owned() };
    let trimmed = text.trim_ascii();
    let whole = || trimmed.parse::<f64>().ok().filter(|float| float.fract() == 0.0 && float.abs() < 2_f64.powi(50));
    let integer = || trimmed.parse::<i64>().ok().or_else(|| Some(whole()? as i64));
    Some(match key {
        _ if raw == "null" => "NULL".into(),
        "big" => integer()?.to_string(),
        "small" => i16::try_from(integer()?).ok()?.to_string(),
        "words" => text.clone(),
        "yes_no" => ["false", "true"]
            [["false", "true", "0", "1", "f", "t"].iter().position(|name| *name == trimmed)? % 2]
            .into(),
        "moment" => {
            // A declared type is a cast, which also takes a field of one digit.
            let parse = |text: &str| arrow::compute::kernels::cast_utils::string_to_datetime(&chrono::Utc, text).ok();
            let time = parse(trimmed).or_else(|| parse(&reweave_functions::texts::with_seconds(trimmed)));
            let time = time.filter(|_| raw.starts_with('"'))?;
            let time: NaiveDateTime = DateTime::from_timestamp_nanos(time.timestamp_nanos_opt()?).naive_utc();
            format!("{time:?}")
        }
        "items" => {
            let items: Vec<&RawValue> = serde_json::from_str(raw).ok()?;
            format!(
                "[{}]",
                items.iter().map(|item| expected_value("big", item.get())).collect::<Option<Vec<_>>>()?.join(", ")
            )
        }
        _ => {
            let column = arrow::array::Float64Array::from(vec![trimmed.parse::<f64>().ok()?]);
            arrow::util::display::array_value_to_string(&column, 0).unwrap()
        }
    })
}

fn expected_row(line: &[u8]) -> Option<Vec<String>> {
    // Only a full parse checks the escapes of what is skipped, but it also refuses numbers beyond a float.
    if serde_json::from_slice::<Value>(line).is_err_and(|error| !error.to_string().contains("out of range")) {
        return None;
    }
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(std::str::from_utf8(line).ok()?).ok()?;
    let in_any_case = |key: &str| fields.iter().find(|(name, _)| name.eq_ignore_ascii_case(key)).map(|(_, raw)| raw);
    let value = |key: &str| fields.get(key).or_else(|| in_any_case(key)).map_or("null", |raw| raw.get());
    let spelling = |name: &str| (name.chars().next(), name.replace(['_', '-', ' '], ""));
    let is_respelled = |key: &str| {
        in_any_case(key).is_none() && fields.keys().any(|name| spelling(&name.to_lowercase()) == spelling(key))
    };
    KEYS[..7].iter().map(|&key| expected_value(key, value(key)).filter(|_| !is_respelled(key))).collect()
}

/// Lines as a program writes them, which are read in groups and by patterns: each is one good line with its digits changed.
/// A few have another value, or are damaged. Now and then a field is spelt in a new way from there on, which breaks its chain.
fn steady_lines(random: &mut StdRng) -> Vec<Vec<u8>> {
    // Lists are never read in a group.
    let mut keys: Vec<usize> = (0..KEYS.len()).filter(|&key| key != 6 && random.random_bool(0.8)).collect();
    keys.shuffle(random);
    let usual = |random: &mut StdRng, key: usize| match key {
        0 | 1 => (random.random_range(-3200..3200)
            * if key == 0 { 10_i64.pow(random.random_range(0..15)) } else { 10 })
        .to_string(),
        2 | 7 if random.random() => {
            format!("{:.*}", [3, 3, 28, 29][random.random_range(0..4)], random.random_range(-200.0..200.0))
        }
        2 => random.random_range(0..200).to_string(),
        3 | 7 => {
            let part = ["SC-12 a", "é1😀", "0123456789abcdef"].choose(random).unwrap();
            format!("\"{}\"", part.repeat([0, 1, 1, 2, 7, 8][random.random_range(0..6)]))
        }
        4 => format!("\"2024-02-20T11:06:50{}\"", [".335Z", "Z", "", ".5", ".123456789Z"].choose(random).unwrap()),
        _ => "true".into(),
    };
    let mut values: Vec<String> = keys.iter().map(|&key| usual(random, key)).collect();
    let mut line = || {
        for (&key, value) in keys.iter().zip(&mut values) {
            if random.random_bool(0.0003) {
                *value = usual(random, key);
            }
        }
        let field = |(&key, usual): (&usize, &String)| {
            let mut change = |it: char| {
                if it.is_ascii_digit() && random.random_bool(if key == 4 { 0.02 } else { 0.1 }) {
                    random.random_range('0'..='9')
                } else {
                    it
                }
            };
            let changed: String = usual.chars().map(&mut change).collect();
            format!("\"{}\":{}", KEYS[key], if random.random_bool(0.005) { value(random, key) } else { changed })
        };
        let mut line =
            format!("{{{}}}", keys.iter().zip(&values).map(field).collect::<Vec<_>>().join(",")).into_bytes();
        if random.random_bool(0.04) {
            damage(&mut line, random);
        }
        line
    };
    (0..5000).map(|_| line()).collect()
}

#[tokio::test]
async fn the_reader_agrees_with_serde_json() {
    agrees_with_serde_json(2_000..7_000, |random| (0..10_000).map(|_| line(random)).collect()).await
}

#[tokio::test]
async fn the_reader_agrees_with_serde_json_on_lines_that_are_alike() {
    agrees_with_serde_json(1..2_500, steady_lines).await
}

#[tokio::test]
async fn the_portable_loops_agree_with_serde_json_on_lines_that_are_alike() {
    ARE_VECTORS_OFF.set(true);
    agrees_with_serde_json(1..2_500, steady_lines).await
}

fn escaped_string(random: &mut StdRng) -> String {
    let parts = r#"a 0123456789abcdef é \n \t \r \b \" \\ \/ \u0041 \u00E9 \u20ac \u0000 \ud83d\ude00"#;
    let parts: Vec<&str> = parts.split(' ').collect();
    format!("\"{}\"", (0..random.random_range(0..4)).map(|_| *parts.choose(random).unwrap()).collect::<String>())
}

fn nested_value(random: &mut StdRng, depth: usize) -> String {
    let (space, count) = (*["", "", " "].choose(random).unwrap(), random.random_range(0..3));
    match random.random_range(if depth == 0 { 2..5 } else { 0..5 }) {
        0 => format!("[{space}{}]", (0..count).map(|_| nested_value(random, depth - 1)).join(&format!("{space},"))),
        1 => {
            let field = |_| format!("{}{space}:{space}{}", escaped_string(random), nested_value(random, depth - 1));
            format!("{{{}{space}}}", (0..count).map(field).join(&format!(",{space}")))
        }
        2 => escaped_string(random),
        _ => ["true", "false", "null", "10", "-0.25", "0", "2e3"].choose(random).unwrap().to_string(),
    }
}

/// Strings with escapes, and an unknown key with any value. Each stays the same for a time, so that patterns could be learned.
fn nested_lines(random: &mut StdRng) -> Vec<Vec<u8>> {
    let (mut words, mut unknown) = (escaped_string(random), nested_value(random, 3));
    let rate = *[0.002, 0.5].choose(random).unwrap();
    let mut line = || {
        if random.random_bool(rate) {
            let depth = *[0, 0, 1, 1, 1, 7, 9].choose(random).unwrap();
            unknown = format!("{}{}{}", "[".repeat(depth), nested_value(random, 3), "]".repeat(depth));
            words = escaped_string(random);
        }
        let mut line = format!(r#"{{"words":{words},"unknown":{unknown},"big":1}}"#).into_bytes();
        if random.random_bool(0.3) {
            damage(&mut line, random);
        }
        line
    };
    (0..20_000).map(|_| line()).collect()
}

#[tokio::test]
async fn the_reader_agrees_with_serde_json_on_escapes_and_nested_values() {
    agrees_with_serde_json(1..4_000, nested_lines).await
}

/// Integers and short strings of changing widths, and times of any day, which are what vectors read.
fn varied_lines(random: &mut StdRng) -> Vec<Vec<u8>> {
    let (most_digits, most_letters) = (random.random_range(1..19), random.random_range(1..36));
    let (places, rarity) = (random.random_range(0..10), *[0.0005, 0.01].choose(random).unwrap());
    let (colon, mut keys) = (*[":", ": "].choose(random).unwrap(), ["n", "of_twelve_by", "s", "t", "u"]);
    keys.shuffle(random);
    let mut line = || {
        let fields = keys.map(|key| {
            let is_odd = random.random_bool(rarity);
            let mut part = |least: u32, most: u32| random.random_range(if is_odd { 0..=99 } else { least..=most });
            let text = match key {
                "t" => {
                    let [century, year, month, day] = [part(9, 90), part(0, 99), part(1, 12), part(1, 29)];
                    let day = day + part(0, 20) / 19 * 2;
                    let clock = format!("{:02}:{:02}:{:02}", part(0, 23), part(0, 59), part(0, 59));
                    let fraction = format!(".{:09}", random.random_range(0..1_000_000_000));
                    let fraction = &fraction[..places + usize::from(places > 0)];
                    format!("\"{century:02}{year:02}-{month:02}-{day:02}T{clock}{fraction}Z\"")
                }
                _ if is_odd => value(random, 8),
                "s" => {
                    let letters = 0..random.random_range(0..=most_letters);
                    format!("{:?}", letters.map(|_| random.random_range('#'..='[')).collect::<String>())
                }
                "n" if random.random_bool(rarity) => digits(random, most_digits),
                "n" => digits(random, most_digits).parse::<u64>().unwrap().to_string(),
                _ => random.random_range(0..if key == "u" { 257 } else { 2_150_000_000_u32 }).to_string(),
            };
            format!("\"{key}\"{colon}{text}")
        });
        let mut line = format!("{{{}}}", fields.join(",")).into_bytes();
        if random.random_bool(3.0 * rarity) {
            damage(&mut line, random);
        }
        line
    };
    (0..4000).map(|_| line()).collect()
}

#[tokio::test]
async fn vectors_give_the_batches_that_the_portable_loops_do() {
    let place = Place::new();
    for seed in 0..std::env::var("FUZZ_SEEDS").map_or(60, |seeds| seeds.parse().unwrap()) {
        let random = &mut StdRng::seed_from_u64(seed);
        place.put("a.json", varied_lines(random).join(&b'\n'));
        let unit = ["s", "ms", "µs"].choose(random).unwrap();
        let columns = format!("n Int64; of_twelve_by Int32; s Utf8; t Timestamp({unit}); u UInt8");
        let table = place.table(Format::Json, "a.json", &columns).await;
        let projection: Vec<usize> = (0..5).filter(|_| random.random_bool(0.8)).collect();
        let mut results = Vec::new();
        for is_off in [false, true] {
            ARE_VECTORS_OFF.set(is_off);
            results.push(place.scan(&table, How { projection: Some(projection.clone()), ..skipping() }).await.unwrap());
        }
        assert!(results[0] == results[1], "seed {seed}");
        assert!((1..1000).contains(&results[0].1), "seed {seed} skipped {}", results[0].1);
    }
}

async fn agrees_with_serde_json(likely_malformed: std::ops::Range<u64>, lines: impl Fn(&mut StdRng) -> Vec<Vec<u8>>) {
    let place = Place::new();
    let seeds = std::env::var("FUZZ_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let text = lines(random).join(&b'\n');
        let lines = text.split(|&byte| byte == b'\n').filter(|line| !line.iter().all(|byte| b" \t\r".contains(byte)));
        let expected: Vec<_> = lines.map(expected_row).collect();
        let malformed = expected.iter().filter(|row| row.is_none()).count() as u64;
        assert!(likely_malformed.contains(&malformed), "{malformed}");

        place.put("a.json", &text);
        let table = place.table(Format::Json, "a.json", COLUMNS).await;
        for projection in [(0..7).collect(), (0..7).rev().filter(|_| random.random()).collect(), Vec::new()] {
            let how = How {
                projection: Some(projection.clone()),
                task_bytes: Some(random.random_range(20_000..2_000_000)),
                ..skipping()
            };
            let (batches, skipped) = place.scan(&table, how).await.unwrap();
            let project =
                |row: &Vec<String>| projection.iter().map(|&at| row[at].as_str()).collect::<Vec<_>>().join("|");
            let (actual, wanted) = (show(&batches), expected.iter().flatten().map(project).collect::<Vec<_>>());
            assert_eq!(actual.iter().zip(&wanted).find(|(a, b)| a != b), None, "seed {seed}");
            assert_eq!((actual.len(), skipped), (wanted.len(), malformed), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_value_is_read_at_any_distance_from_the_end_of_its_file() {
    let place = Place::new();
    let values =
        [("Int64", "7"), ("Int64", "-123456789012"), ("Utf8", "\"abc\""), ("Timestamp(ns)", "\"2027-01-04T11:06:50\"")];
    for ((data_type, value), before, after) in itertools::iproduct!(values, 0..16, [0, 3, 9]) {
        place.put("a.json", format!("{{\"n\":{:before$}{value}{:after$}}}\n", "", "").repeat(300));
        let table = place.table(Format::Json, "a.json", &format!("n {data_type}")).await;
        let (batches, _) = place.scan(&table, How::default()).await.unwrap();
        assert!(show(&batches) == [value.trim_matches('"'); 300], "{value}, between {before} and {after} spaces");
    }
}

#[tokio::test]
async fn a_column_may_not_be_there_twice() {
    let place = Place::new();
    place.put("a.json", "{\"n\":1,\"other\":1,\"other\":2}\n{\"n\":1,\"\\u006e\":2}\n");
    let table = place.table(Format::Json, "a.json", "n Int64").await;
    assert_has(place.failure(&table, How::default()).await, "line 2: n is there twice");
}
