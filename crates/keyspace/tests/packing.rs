//! Level 1 packs no list, set or sorted set. So it is the model for the packed forms, and for outgrowing them.

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use resp::Reply;
use timestamp::Time;
use waybill_keyspace::{Context, Keyspace, Level, Meter, SlotBuilder, lookup};

/// The first command adds, and the second shows everything. `M` is a member, `S` a score and `I` an index.
const TYPES: [&str; 3] = [
    "rpush K M M; lrange K 0 -1; lpush K M M M; lpop K; rpop K; rpop K 3; lset K I M; linsert K after M M; \
     lrem K I M; ltrim K 1 -2; lpos K M rank -1 count 0; lindex K I; lmove K K right left; sort K alpha store K",
    "sadd K M M; sort K alpha; srem K M M; smismember K M M M; sunionstore K K K; sintercard 2 K K; scard K",
    "zadd K S M S M; zrange K 0 -1 withscores; zincrby K S M; zrem K M M; zrank K M; zscore K M; zcount K S S; \
     zpopmax K; zpopmin K 2; zremrangebyrank K 1 2; zrange K I I rev; zunionstore K 2 K K aggregate max",
];

fn word(pattern: &str, style: u64, rng: &mut ChaCha8Rng) -> Bytes {
    let small = rng.random_range(-20..[30, 3000][style as usize % 2]);
    // These are on both sides of the limit of each width.
    let edge = ((rng.random_range(-1..=1i64)) << rng.random_range(0..64)).wrapping_sub(small & 1);
    let odd = ["", "-0", "007", "+1", "1.0", "9223372036854775808"][rng.random_range(0..6)];
    Bytes::from(match (pattern, style / 2, rng.random_range(0..100)) {
        ("I", ..) => (small % 5).to_string(),
        ("S", _, 0..5) => ["inf", "-inf", "-0", "1e19"][small as usize % 4].into(),
        ("S", _, 5..30) => format!("{small}.25"),
        ("S", _, 30..40) | ("M", 1.., 0..4) => edge.to_string(),
        ("M", 2.., 4) => odd.into(),
        ("M", 3.., 10..70) => format!("member:{small}"),
        ("M", 4.., 5..7) => "x".repeat(rng.random_range(126..130)),
        ("M", 5.., 7) => "x".repeat([256, 1990, 7790, 70_000][small as usize % 4]),
        ("M" | "S", ..) => small.to_string(),
        _ => pattern.into(),
    })
}

fn run(keyspace: &mut Keyspace, level: Level, args: &[Bytes]) -> Reply {
    let context = &mut Context { meter: Meter::at(level), ..Context::default() };
    keyspace.execute(lookup(&args[0]).unwrap(), args, Time::from_nanos(1), context)
}

#[test]
fn packed_collections_answer_and_are_saved_as_large_ones_are() {
    let slot = cluster::Database::default().slot_of(b"K");
    for seed in 0..108 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let patterns = Vec::from_iter(TYPES[seed as usize % 3].split("; "));
        let [large, packed] = &mut [(); 2].map(|()| Keyspace::new(0..16384));
        let mut was_lighter = false;
        for step in 0..1000 {
            let is_growing = step > 300 && rng.random_bool(0.7);
            let pattern =
                patterns[if is_growing { 0 } else { rng.random_range(0..patterns.len()) }];
            for pattern in [pattern, patterns[1]] {
                let args =
                    Vec::from_iter(pattern.split(' ').map(|it| word(it, seed / 3 % 12, rng)));
                let expected = run(large, Level::FIRST, &args);
                assert_eq!(run(packed, Level::SECOND, &args), expected, "seed {seed}: {args:?}");
            }
            was_lighter |= packed.used_bytes() < large.used_bytes();
            if step % 10 == 0 {
                let (mut builder, bytes) = (SlotBuilder::new(packed, slot), packed.used_bytes());
                packed.slot_chunks(slot, Time::ZERO).for_each(|it| builder.add(&it).unwrap());
                packed.set_slot(slot, builder.finish().unwrap());
                assert_eq!(packed.used_bytes(), bytes, "seed {seed}");
                assert_eq!(packed.slot_digest(slot), large.slot_digest(slot), "seed {seed}");
            }
        }
        assert!(was_lighter, "seed {seed}");
    }
}
