//! Places on the Earth, the scores that stand for them, and the scores that an area can hold.
//!
//! Every replica must get the same bits. The standard library's sines come from the system and differ
//! between systems, so these are `libm`'s, which use only exactly rounded arithmetic.

use libm::{asin, cos, sin, sqrt};
use smallvec::SmallVec;
use std::f64::consts::{FRAC_PI_2, PI};
use std::ops::Range;

/// In metres, as in Redis.
const RADIUS: f64 = 6_372_797.560856;
const RADIAN: f64 = PI / 180.0;
/// Where a square Mercator map ends.
const LATITUDE_MAX: f64 = 85.05112878;

/// Each coordinate is cut into two to the power of this many steps.
const BITS: u32 = 26;
const STEPS: u32 = 1 << BITS;

/// An area is covered with about so many cells. More would fit it better, but each costs two searches.
const CELLS_MAX: u64 = 12;

#[derive(Clone, Copy, Debug, Default)]
pub struct Point {
    pub longitude: f64,
    pub latitude: f64,
}

impl Point {
    pub fn is_on_the_map(self) -> bool {
        self.longitude.abs() <= 180.0 && self.latitude.abs() <= LATITUDE_MAX
    }

    /// The bits of its two steps in turn, so that places in one cell have neighbouring codes.
    pub fn code(self) -> u64 {
        weave(step(self.longitude, 180.0), step(self.latitude, LATITUDE_MAX))
    }

    /// The middle of the cell that has this code.
    pub fn of_code(code: u64) -> Point {
        Point {
            longitude: middle(even_bits(code >> 1), 180.0),
            latitude: middle(even_bits(code), LATITUDE_MAX),
        }
    }

    /// The standard geohash. A code has too few bits for its last letter, which Redis gives as `0`.
    pub fn geohash(self) -> [u8; 11] {
        const LETTERS: &[u8; 32] = b"0123456789bcdefghjkmnpqrstuvwxyz";
        let code = weave(step(self.longitude, 180.0), step(self.latitude, 90.0));
        std::array::from_fn(|at| match at {
            10 => b'0',
            _ => LETTERS[(code >> (47 - 5 * at)) as usize % 32],
        })
    }

    /// In metres, along a great circle.
    pub fn distance_to(self, other: Point) -> f64 {
        let across = sin((other.longitude * RADIAN - self.longitude * RADIAN) / 2.0);
        if across == 0.0 {
            return self.northing_to(other);
        }
        let (from, to) = (self.latitude * RADIAN, other.latitude * RADIAN);
        let along = sin((to - from) / 2.0);
        let haversine = along * along + cos(from) * cos(to) * across * across;
        2.0 * RADIUS * asin(sqrt(haversine.min(1.0)))
    }

    fn northing_to(self, other: Point) -> f64 {
        RADIUS * (other.latitude * RADIAN - self.latitude * RADIAN).abs()
    }
}

fn step(degrees: f64, limit: f64) -> u32 {
    ((degrees + limit) / (2.0 * limit) * f64::from(STEPS)) as u32
}

fn middle(step: u32, limit: f64) -> f64 {
    let edge = |step: f64| -limit + step / f64::from(STEPS) * (2.0 * limit);
    ((edge(step.into()) + edge(f64::from(step) + 1.0)) / 2.0).clamp(-limit, limit)
}

/// Each keeps the lower half of every group of 2, 4, 8, 16, 32 and 64 bits.
const HALVES: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0F0F_0F0F_0F0F_0F0F,
    0x00FF_00FF_00FF_00FF,
    0x0000_FFFF_0000_FFFF,
    0x0000_0000_FFFF_FFFF,
];

fn weave(odd: u32, even: u32) -> u64 {
    let spread = |bits: u32| {
        (0..5).rev().fold(u64::from(bits), |bits, at| (bits | bits << (1 << at)) & HALVES[at])
    };
    spread(odd) << 1 | spread(even)
}

fn even_bits(code: u64) -> u32 {
    (0..5).fold(code & HALVES[0], |bits, at| (bits | bits >> (1 << at)) & HALVES[at + 1]) as u32
}

/// Its sizes are in metres.
#[derive(Clone, Copy, Debug)]
pub enum Shape {
    Circle { radius: f64 },
    Box { width: f64, height: f64 },
}

impl Shape {
    /// How far a point is from the centre, if it is inside.
    pub fn admits(self, centre: Point, point: Point) -> Option<f64> {
        match self {
            Shape::Circle { radius } => Some(centre.distance_to(point)).filter(|it| *it <= radius),
            Shape::Box { width, height } => {
                let abreast = Point { latitude: point.latitude, ..centre };
                let is_inside = point.northing_to(centre) <= height / 2.0
                    && point.distance_to(abreast) <= width / 2.0;
                is_inside.then(|| centre.distance_to(point))
            }
        }
    }

    /// No point inside is further than this from the centre.
    pub fn reach(self) -> f64 {
        let reach = match self {
            Shape::Circle { radius } => radius,
            Shape::Box { width, height } => width / 2.0 + height / 2.0,
        };
        reach.min(PI * RADIUS)
    }

    /// Ranges of codes, in order and apart, that hold every point inside.
    pub fn cover(self, centre: Point) -> SmallVec<[Range<u64>; 16]> {
        let (sideways, upward) = self.extent(centre);
        // Two steps allow for rounding, and columns go on past the edge of the map.
        let steps = |degrees: f64, limit: f64, slack: i64| {
            libm::floor((degrees + limit) / (2.0 * limit) * f64::from(STEPS)) as i64 + slack
        };
        let row = |degrees, slack| steps(degrees, LATITUDE_MAX, slack).clamp(0, (STEPS - 1).into());
        let (south, north) = (row(centre.latitude - upward, -2), row(centre.latitude + upward, 2));
        let west = steps(centre.longitude - sideways, 180.0, -2);
        let east = steps(centre.longitude + sideways, 180.0, 2);

        let span = |first: i64, last: i64, shift: u32| (first >> shift)..=(last >> shift);
        let cells = |shift| {
            let [columns, rows] = [span(west, east, shift), span(south, north, shift)];
            (columns.end() - columns.start() + 1) as u64 * (rows.end() - rows.start() + 1) as u64
        };
        let shift = (0..BITS).find(|&shift| cells(shift) <= CELLS_MAX).unwrap_or(BITS);
        let mut codes = SmallVec::<[u64; 16]>::new();
        for column in span(west, east, shift) {
            let column = column.rem_euclid((STEPS >> shift).into()) as u32;
            codes.extend(span(south, north, shift).map(|row| weave(column, row as u32)));
        }
        codes.sort_unstable();
        let runs = codes.chunk_by(|code, next| next - code <= 1);
        let runs = runs.map(|run| run[0] << (2 * shift)..(run[run.len() - 1] + 1) << (2 * shift));
        // A point on the map's eastern or northern edge has a step of its own, beyond all cells.
        let is_at_edge = west <= 0 || east.max(north) >= (STEPS - 1).into();
        runs.chain(is_at_edge.then_some(1 << (2 * BITS)..4 << (2 * BITS))).collect()
    }

    /// The most degrees of longitude, and of latitude, by which a point inside differs from the centre.
    fn extent(self, centre: Point) -> (f64, f64) {
        let latitude = centre.latitude.abs() * RADIAN;
        let (sideways, upward) = match self {
            Shape::Circle { radius } => {
                let angle = (radius / RADIUS).min(PI);
                let has_pole = latitude + angle >= FRAC_PI_2;
                (if has_pole { PI } else { asin((sin(angle) / cos(latitude)).min(1.0)) }, angle)
            }
            Shape::Box { width, height } => {
                let angle = (height / 2.0 / RADIUS).min(PI);
                let narrowest = cos((latitude + angle).min(LATITUDE_MAX * RADIAN));
                let half_chord = sin((width / 4.0 / RADIUS).min(FRAC_PI_2));
                (2.0 * asin((half_chord / narrowest).min(1.0)), angle)
            }
        };
        (sideways / RADIAN, upward / RADIAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn a_cover_holds_every_point_inside_even_at_the_poles_and_the_date_line() {
        let (mut rng, mut inside) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..4000 {
            let mut near = |to: Point, degrees: f64| {
                let longitude = to.longitude + degrees * rng.random_range(-3.0..3.0);
                let latitude = to.latitude + degrees * rng.random_range(-1.0..1.0);
                let wrapped = (longitude + 180.0).rem_euclid(360.0) - 180.0;
                Point {
                    longitude: if rng.random() { wrapped } else { longitude.clamp(-180.0, 180.0) },
                    latitude: latitude.clamp(-LATITUDE_MAX, LATITUDE_MAX),
                }
            };
            let centre = near(Point::default(), 100.0);
            let size = 10f64.powf(4.0 + near(Point::default(), 4.0).latitude);
            let points = [(); 30].map(|()| near(centre, size / 100_000.0).code());
            let shapes = [
                Shape::Circle { radius: size },
                Shape::Box { width: size * rng.random_range(0.1..4.0), height: size },
            ];
            for shape in shapes {
                let cover = shape.cover(centre);
                assert!(cover.windows(2).all(|pair| pair[0].end <= pair[1].start));
                for code in points {
                    if let Some(distance) = shape.admits(centre, Point::of_code(code)) {
                        inside += 1;
                        assert!(distance <= shape.reach());
                        assert!(cover.iter().any(|it| it.contains(&code)), "{shape:?} {centre:?}");
                    }
                }
            }
        }
        assert!(inside > 50_000);
    }

    /// Replicas would diverge if a processor, or a new version of `libm`, gave other bits.
    #[test]
    fn distances_have_the_same_bits_everywhere() {
        let points = Vec::from_iter(
            (1..2000u64).map(|it| Point::of_code(it.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 12)),
        );
        let bits = points.windows(2).map(|pair| pair[0].distance_to(pair[1]).to_bits());
        assert_eq!(bits.fold(0, |all: u64, it| all.rotate_left(7) ^ it), 10086484895804344797);
    }
}
