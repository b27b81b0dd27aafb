//! The hubs, routes and parcels that all files agree on.
//!
//! Parcels are dealt to the routes in turn, by a private serial number. That lets a file of one hub draw among just
//! the parcels that pass through it. Ids are a shuffle of the serial numbers, so they show no such pattern.

use crate::Options;
use crate::random::{Permutation, Purpose, Random};

pub const HUBS: u32 = 400;
pub const LEGS: u64 = 6;
pub const HOUR_MS: u64 = 3_600_000;
pub const DAY_MS: u64 = 24 * HOUR_MS;
/// 2027-01-01T00:00:00Z, when the first parcel ships.
pub const START_MS: u64 = 1_798_761_600_000;

const SCANS_PER_PARCEL: u64 = 100;
const MOST_ROUTES: u64 = 20_000;
const FEWEST_PARCELS_PER_ROUTE: u64 = 10;
const HOT_SHARE: f64 = 0.3;
const SERVICES: [&str; 4] = ["GROUND", "EXPRESS", "OVERNIGHT", "FREIGHT"];

pub struct World {
    pub options: Options,
    /// The hot hub is the last.
    pub hubs: Vec<Hub>,
    /// Their ids are 1 to `parcels`.
    pub parcels: u64,
    pub routes: u64,
    ids: Permutation,
}

pub struct Hub {
    pub id: u32,
    pub median_delay_ms: f64,
    /// Whole degrees north and west.
    pub degrees: (u64, u64),
    pub stops: Vec<Stop>,
}

/// One leg of one route.
pub struct Stop {
    /// From 0; the table's `route_id` is one more, since route 0 is for unreadable labels.
    route: u64,
    pub leg: u64,
}

pub struct Parcel {
    pub id: u64,
    pub route_id: u64,
    pub shipped_ms: Option<u64>,
    pub leg_seconds: u64,
    pub customer_id: u64,
    pub weight_g: u64,
    pub service: &'static str,
}

impl Parcel {
    pub const UNREADABLE: Self = Self {
        id: 0,
        route_id: 0,
        shipped_ms: None,
        leg_seconds: 3600,
        customer_id: 0,
        weight_g: 0,
        service: "UNKNOWN",
    };
}

impl World {
    pub fn new(options: &Options) -> Self {
        let parcels = (options.scans / SCANS_PER_PARCEL).max(1);
        let routes = (parcels / FEWEST_PARCELS_PER_ROUTE).clamp(1, MOST_ROUTES);
        let ids = Permutation::new(options.seed, Purpose::ParcelIds, parcels);
        Self { options: options.clone(), hubs: hubs(options, routes), parcels, routes, ids }
    }

    pub fn parcel(&self, serial: u64) -> Parcel {
        let id = 1 + self.ids.at(serial);
        let mut random = Random::new(self.options.seed, Purpose::Parcel, id);
        Parcel {
            id,
            route_id: 1 + serial % self.routes,
            shipped_ms: Some(START_MS + random.below(3 * DAY_MS)),
            leg_seconds: random.between(3600, 12 * 3600),
            customer_id: random.between(1, self.parcels.div_ceil(10)),
            weight_g: random.between(50, 30_000),
            service: SERVICES[random.below(SERVICES.len() as u64) as usize],
        }
    }

    /// Any of the parcels whose route has this stop.
    pub fn parcel_through(&self, stop: &Stop, random: &mut Random) -> Parcel {
        let on_route = (self.parcels - stop.route).div_ceil(self.routes);
        self.parcel(stop.route + self.routes * random.below(on_route))
    }
}

fn hubs(options: &Options, routes: u64) -> Vec<Hub> {
    // Until the end, hubs are in order of size. Moving the hot hub swaps two names and nothing else.
    let mut hubs: Vec<_> = (1..=HUBS)
        .map(|rank| {
            let mut random = Random::new(options.seed, Purpose::Hub, rank.into());
            Hub {
                id: rank,
                median_delay_ms: random.between(300_000, 1_200_000) as f64,
                degrees: (random.between(25, 48), random.between(67, 123)),
                stops: Vec::new(),
            }
        })
        .collect();
    hubs[0].id = options.hot_hub;
    hubs[options.hot_hub as usize - 1].id = 1;

    let zipf_sums: Vec<f64> = (1..HUBS)
        .scan(0.0, |sum, rank| {
            *sum += 1.0 / f64::from(rank);
            Some(*sum)
        })
        .collect();
    let deal = Permutation::new(options.seed, Purpose::Routes, routes * LEGS);
    for stop in 0..routes * LEGS {
        let mut random = Random::new(options.seed, Purpose::Routes, 1 + stop);
        let hub = if options.uniform {
            (deal.at(stop) % u64::from(HUBS)) as usize
        } else if random.chance(HOT_SHARE) {
            0
        } else {
            let drawn = random.fraction() * zipf_sums[zipf_sums.len() - 1];
            1 + zipf_sums.partition_point(|&sum| sum < drawn)
        };
        hubs[hub].stops.push(Stop { route: stop / LEGS, leg: 1 + stop % LEGS });
    }
    hubs.reverse();
    hubs
}
