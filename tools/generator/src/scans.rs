//! One file of scans, with all the flaws of the real feed in their shares.
//!
//! Malformed lines draw on their own random numbers, so skipping them gives exactly the data made without them.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;

use anyhow::Result;
use arrow::temporal_conversions::timestamp_ms_to_datetime;

use crate::files::ScanFile;
use crate::random::{Purpose, Random};
use crate::totals::Sums;
use crate::world::{DAY_MS, HOUR_MS, Hub, START_MS, World};

const FIRST_SCAN_ID: u64 = 10_000_000_000;
const EVENTS: [&str; 5] = ["RECEIVED", "SORTED", "LOADED", "DEPARTED", "ARRIVED"];
const DELAY_SIGMA: f64 = 1.5;
const LONGEST_DELAY_MS: u64 = 30 * DAY_MS - 1;
/// Three days of shipping, three of travel and thirty of delay.
const DAYS: u64 = 36;
const ZSTD_LEVEL: i32 = 1;
const BUFFER_BYTES: usize = 128 * 1024;

/// Returns the sums of the lines that name the file's hub, and of those that name none.
pub fn write(
    world: &World,
    doubled_parcels: &HashSet<u64>,
    number: usize,
    plan: &ScanFile,
    file: File,
) -> Result<[(Option<u32>, Sums); 2]> {
    let mut random = Random::new(world.options.seed, Purpose::Scans, number as u64);
    let mut damage = Random::new(world.options.seed, Purpose::MalformedLines, number as u64);
    let mut encoder = zstd::Encoder::new(file, ZSTD_LEVEL)?;
    encoder.include_checksum(true)?;

    let mut lines = Lines::new();
    let mut previous = None;
    let (mut with_hub, mut without_hub) = (Sums::default(), Sums::default());
    for line in plan.first_line..plan.first_line + plan.lines {
        let scan = match previous.take() {
            Some(sent_twice) if random.chance(0.001) => sent_twice,
            _ => *previous.insert(Scan::draw(world, &world.hubs[plan.hub], FIRST_SCAN_ID + line, &mut random)),
        };
        lines.scan(&scan);
        let copies = 1 + u64::from(scan.parcel_id.is_some_and(|id| doubled_parcels.contains(&id)));
        let sums = if scan.hub_id.is_some() { &mut with_hub } else { &mut without_hub };
        sums.count(if scan.event == Some("TEST") { 0 } else { copies }, scan.delay_ms);
        if damage.chance(world.options.malformed) {
            lines.malformed(&scan, &mut damage);
        }
        if lines.bytes.len() >= BUFFER_BYTES {
            encoder.write_all(&lines.bytes)?;
            lines.bytes.clear();
        }
    }
    encoder.write_all(&lines.bytes)?;
    encoder.finish()?;
    Ok([(Some(world.hubs[plan.hub].id), with_hub), (None, without_hub)])
}

#[derive(Clone, Copy)]
struct Scan {
    id: u64,
    parcel_id: Option<u64>,
    hub_id: Option<u64>,
    leg: u64,
    event: Option<&'static str>,
    scanned_ms: u64,
    /// It is not written, and a scan of no known parcel has none.
    delay_ms: Option<i64>,
    scanner: (u64, u64),
    operator_id: u64,
    /// Degrees north and west, in hundred-thousandths.
    position: (u64, u64),
    /// Whether it comes from the kind of scanner that lays its JSON out differently.
    unusual: bool,
}

impl Scan {
    fn draw(world: &World, hub: &Hub, id: u64, random: &mut Random) -> Self {
        let stop = random.pick(&hub.stops);
        let parcel = world.parcel_through(stop, random);
        let due_ms = parcel.shipped_ms.unwrap_or(START_MS) + stop.leg * parcel.leg_seconds * 1000;
        let late_ms = (random.log_normal(hub.median_delay_ms, DELAY_SIGMA) as u64).clamp(1, LONGEST_DELAY_MS);

        // One draw, in thousandths, so that each share is of all scans: a scan of no known parcel has no delay.
        let skewed = !world.options.uniform;
        let (parcel_id, scanned_ms) = match random.below(1000) {
            0..20 if skewed => (Some(0), due_ms + late_ms),
            20..70 if skewed => (Some(parcel.id), due_ms),
            70..170 => (Some(parcel.id), due_ms - random.between(1, HOUR_MS)),
            170..175 => (Some(world.parcels + parcel.id), due_ms + late_ms),
            175 => (None, due_ms + late_ms),
            _ => (Some(parcel.id), due_ms + late_ms),
        };
        let event = match random.below(1000) {
            0..10 => Some("TEST"),
            10 => None,
            _ => Some(*random.pick(&EVENTS)),
        };
        Self {
            id,
            parcel_id,
            hub_id: (!random.chance(0.001)).then_some(hub.id.into()),
            leg: stop.leg,
            event,
            scanned_ms,
            delay_ms: (parcel_id == Some(parcel.id)).then(|| scanned_ms as i64 - due_ms as i64),
            scanner: (hub.id.into(), random.below(1000)),
            operator_id: random.below(1_000_000),
            position: (
                hub.degrees.0 * 100_000 + random.below(100_000),
                hub.degrees.1 * 100_000 + random.below(100_000),
            ),
            unusual: random.chance(0.01),
        }
    }
}

/// JSON text, written by hand because `format!` would take longer than all the rest together.
struct Lines {
    bytes: Vec<u8>,
    dates: Vec<String>,
}

impl Lines {
    fn new() -> Self {
        let date = |day| timestamp_ms_to_datetime((START_MS + day * DAY_MS) as i64).expect("a date in 2027").date();
        Self {
            bytes: Vec::with_capacity(2 * BUFFER_BYTES),
            dates: (0..DAYS).map(|day| date(day).to_string()).collect(),
        }
    }

    fn scan(&mut self, scan: &Scan) {
        if scan.unusual { self.unusual(scan) } else { self.usual(scan) }
    }

    fn usual(&mut self, scan: &Scan) {
        self.text(r#"{"scan_id":"#).number(scan.id);
        self.text(r#","parcel_id":"#).nullable(scan.parcel_id);
        self.text(r#","hub_id":"#).nullable(scan.hub_id);
        self.text(r#","leg":"#).number(scan.leg);
        match scan.event {
            Some(event) => self.text(r#","event":""#).text(event).text("\""),
            None => self.text(r#","event":null"#),
        };
        self.text(r#","scanned_at":""#).time(scan.scanned_ms);
        self.text(r#"","scanner":"SC-"#).padded(scan.scanner.0, 3).text("-").padded(scan.scanner.1, 4);
        self.text(r#"","operator_id":"#).number(scan.operator_id);
        self.text(r#","lat":"#).degrees(scan.position.0);
        self.text(r#","lon":-"#).degrees(scan.position.1).text("}\n");
    }

    /// The nested field repeats a column's name, and the event is escaped, to catch readers that only search the text.
    fn unusual(&mut self, scan: &Scan) {
        self.text(r#"{ "hub_id": "#).nullable(scan.hub_id);
        self.text(r#", "device": {"hub_id": 0, "tags": ["a\"}", {"leg": null}], "ok": true}"#);
        self.text(r#", "lon": -"#).degrees(scan.position.1);
        self.text(r#", "lat": "#).degrees(scan.position.0);
        match scan.event {
            Some(event) => self.text(&format!(r#", "event": "\u{:04x}{}""#, event.as_bytes()[0], &event[1..])),
            None => self.text(r#", "event": null"#),
        };
        self.text(r#", "scanner": "SC\u002d"#).padded(scan.scanner.0, 3).text("-").padded(scan.scanner.1, 4);
        self.text(r#"", "scanned_at": ""#).time(scan.scanned_ms);
        self.text(r#"", "leg" : "#).number(scan.leg);
        self.text(r#", "operator_id": "#).number(scan.operator_id);
        self.text(r#", "parcel_id": "#).nullable(scan.parcel_id);
        self.text(r#", "scan_id": "#).number(scan.id).text(" }\n");
    }

    fn malformed(&mut self, scan: &Scan, random: &mut Random) {
        match random.below(3) {
            0 => {
                let start = self.bytes.len() as u64;
                self.scan(scan);
                let before_brace = self.bytes.len() as u64 - 2;
                self.bytes.truncate(random.between(start + 1, before_brace) as usize);
                self.text("\n")
            }
            1 => self.text("scanner restarted after scan ").number(scan.id).text("\n"),
            _ => self
                .text(r#"{"scan_id":"#)
                .number(scan.id)
                .text(r#","parcel_id":"unreadable","hub_id":"north","leg":1,"event":"SORTED"}"#)
                .text("\n"),
        };
    }

    fn text(&mut self, text: &str) -> &mut Self {
        self.bytes.extend_from_slice(text.as_bytes());
        self
    }

    #[inline]
    fn padded(&mut self, mut number: u64, digits: usize) -> &mut Self {
        let start = self.bytes.len();
        self.bytes.resize(start + digits, 0);
        for digit in self.bytes[start..].iter_mut().rev() {
            *digit = b'0' + (number % 10) as u8;
            number /= 10;
        }
        self
    }

    fn number(&mut self, number: u64) -> &mut Self {
        self.padded(number, number.max(1).ilog10() as usize + 1)
    }

    fn nullable(&mut self, number: Option<u64>) -> &mut Self {
        match number {
            Some(number) => self.number(number),
            None => self.text("null"),
        }
    }

    fn degrees(&mut self, hundred_thousandths: u64) -> &mut Self {
        self.number(hundred_thousandths / 100_000).text(".").padded(hundred_thousandths % 100_000, 5)
    }

    fn time(&mut self, unix_ms: u64) -> &mut Self {
        let ms = unix_ms % DAY_MS;
        self.bytes.extend_from_slice(self.dates[((unix_ms - START_MS) / DAY_MS) as usize].as_bytes());
        self.text("T").padded(ms / HOUR_MS, 2).text(":").padded(ms / 60_000 % 60, 2);
        self.text(":").padded(ms / 1000 % 60, 2).text(".").padded(ms % 1000, 3).text("Z")
    }
}
