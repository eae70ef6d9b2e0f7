//! HyperLogLogs beside Redis's: the same counts, from strings that either can read.

use crate::differential::{Ours, setting};
use crate::generate::Generator;
use crate::redis::{Redis, Server, compare};
use bytes::Bytes;
use rand::RngExt;
use resp::{Protocol, Reply};

fn string_at(server: &mut impl Server, key: &Bytes) -> Option<Bytes> {
    if let Reply::Bulk(it) = server.call(&["get".into(), key.clone()]) { Some(it) } else { None }
}

#[test]
fn counts_agree_with_redis_and_either_reads_the_others_strings() {
    let redis = Redis::start();
    let (theirs, ours) = (&mut redis.connect(Protocol::Resp3), &mut Ours::of_this_build());
    let mut rng = Generator::new(setting("SEED", 0), "", false).rng;
    compare(theirs, ours, &["set", "k0", "HYLL, but no sketch"].map(Bytes::from));
    compare(theirs, ours, &["rpush", "k1", "item"].map(Bytes::from));
    let mut sizes = Vec::new();
    for _ in 0..setting("STEPS", 3000) {
        let [key, other] = [(); 2].map(|()| Bytes::from(format!("k{}", rng.random_range(0..20))));
        let items = [0, 1, 1, 1, 5, 60, 900][rng.random_range(0..7)];
        let items = (0..items)
            .map(|_| rng.random_range(0..99_999).to_string().repeat(rng.random_range(0..5)));
        let add =
            Vec::from_iter(["pfadd".into(), key.clone()].into_iter().chain(items.map(Bytes::from)));
        compare(theirs, ours, &add);
        compare(theirs, ours, &add[..add.len().min(3)]);
        compare(theirs, ours, &["pfcount".into(), key.clone()]);
        let verb = ["pfmerge", "del"].get(rng.random_range(0..40)).unwrap_or(&"pfcount");
        compare(theirs, ours, &[Bytes::from(*verb), key.clone(), other]);
        if let Some((their, our)) = string_at(theirs, &key).zip(string_at(ours, &key)) {
            sizes.push(our.len());
            theirs.call(&["set".into(), key.clone(), our]);
            ours.call(&["set".into(), key, their]);
        }
    }
    assert!(sizes.contains(&12_304) && sizes.iter().any(|it| (2000..=3000).contains(it)));
}

#[test]
fn a_damaged_sketch_gets_an_error_and_is_left_alone() {
    let ours = &mut Ours::of_this_build();
    ours.say(&["pfadd", "sound", "a", "b"]);
    let sound = string_at(ours, &"sound".into()).unwrap();
    for damaged in [sound.slice(..sound.len() - 1), [&sound[..], b"\x83"].concat().into()] {
        ours.call(&["set".into(), "k".into(), damaged.clone()]);
        for call in [&["pfadd", "k", "c"][..], &["pfcount", "k"], &["pfmerge", "sound", "k"]] {
            assert_eq!(ours.say(call), Reply::error("INVALIDOBJ Corrupted HLL object detected"));
        }
        assert_eq!(string_at(ours, &"k".into()), Some(damaged));
    }
}
