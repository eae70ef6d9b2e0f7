//! The geo commands beside Redis 8.8, on sorted sets that hold only places.

use crate::differential::{Ours, setting};
use crate::generate::Generator;
use crate::redis::{Redis, Server};
use bytes::Bytes;
use rand::RngExt;
use resp::{Protocol, Reply};
use waybill_keyspace::{Group, commands};

/// Redis does not always write a number with the fewest digits, and its sines may differ in their last bit.
fn rounded(reply: Reply) -> Reply {
    match reply {
        Reply::Array(items) => Reply::Array(items.into_iter().map(rounded).collect()),
        Reply::Double(text) => {
            let number: f64 = String::from_utf8_lossy(&text).parse().unwrap();
            Reply::bulk(if number.fract() == 0.0 {
                number.to_string()
            } else {
                format!("{number:.9e}")
            })
        }
        other => other,
    }
}

/// Where no order is asked for, only the members count. Where any will do, only their number does.
fn comparable(reply: Reply, args: &[Bytes]) -> Reply {
    let has = |word: &str| args.iter().any(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    match rounded(reply) {
        Reply::Array(items) if has("any") => Reply::Integer(items.len() as i64),
        Reply::Array(mut items)
            if !["asc", "desc", "count", "geopos", "geohash"].into_iter().any(has) =>
        {
            items.sort_by_cached_key(|it| format!("{it:?}"));
            Reply::Array(items)
        }
        other => other,
    }
}

fn compare(theirs: &mut impl Server, ours: &mut Ours, args: &[Bytes]) -> Reply {
    let got = comparable(ours.call(args), args);
    assert_eq!(comparable(theirs.call(args), args), got, "{args:?}");
    got
}

fn words(line: &str) -> Vec<Bytes> {
    line.split(' ').map(|it| it.to_owned().into()).collect()
}

#[test]
fn random_geo_commands_agree_with_redis_8() {
    let Some(redis) = Redis::start_8() else { return };
    let (theirs, ours) = (&mut redis.connect(Protocol::Resp3), &mut Ours::of_this_build());
    let mut generator = Generator::new(setting("SEED", 0), "", false);
    let rows = commands().iter().filter(|it| it.group == Group::Geo).cycle();
    let mut found = 0;
    for command in rows.take(setting("STEPS", 12_000) as usize) {
        let args = generator.call_of(command);
        if let Reply::Array(items) = compare(theirs, ours, &args) {
            found += items.len();
        }
        for key in command.keys(&args).into_iter().filter(|_| command.keys(&args).len() > 1) {
            let key = String::from_utf8_lossy(key);
            let is_any = args.iter().any(|it| it == "ANY");
            if !is_any {
                compare(theirs, ours, &words(&format!("zrange {key} 0 -1 withscores")));
            }
            if is_any || args.iter().any(|it| it == "STOREDIST") {
                compare(theirs, ours, &words(&format!("del {key}")));
            }
        }
    }
    assert!(found > 10_000, "{found}");
}

#[test]
fn the_nearest_of_many_agree_with_redis_wherever_they_crowd() {
    let redis = Redis::start();
    let (theirs, ours) = (&mut redis.connect(Protocol::Resp3), &mut Ours::of_this_build());
    let mut rng = Generator::new(setting("SEED", 0), "", false).rng;
    let mut place = || {
        let (longitude, latitude) =
            [(13.0, 52.0), (179.9, -17.0), (-74.0, 40.0)][rng.random_range(0..3)];
        let spread = 10f64.powf(rng.random_range(-2.0..1.0));
        let longitude: f64 = longitude + 180.0 + rng.random_range(-spread..spread);
        format!("{} {}", longitude % 360.0 - 180.0, latitude + rng.random_range(-spread..spread))
    };
    for member in 0..10_000 {
        compare(theirs, ours, &words(&format!("geoadd drivers {} d{member}", place())));
    }
    for area in ["byradius 5 km", "byradius 900 km", "bybox 2000 30 km", "byradius 30000 km"] {
        for count in [1, 10, 300].repeat(10) {
            let line =
                format!("geosearch drivers fromlonlat {} {area} count {count} withdist", place());
            compare(theirs, ours, &words(&line));
        }
    }
}
