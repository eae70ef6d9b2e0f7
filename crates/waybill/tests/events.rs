//! `CLIENT TRACKING`, keyspace notifications and `MONITOR`, over real sockets and across regions.

use lab::local::{REGIONS, key_in_shard};

use crate::common::TestCluster;
use crate::pubsub::{ask, next};

#[test]
fn clients_hear_of_what_other_regions_and_time_do_to_keys() {
    let cluster = TestCluster::start_with(2, |_| {});
    let [mut reader, mut listener, mut monitor] = [(); 3].map(|()| cluster.client(REGIONS[0]));
    let mut writer = cluster.client(REGIONS[2]);
    let id = ask(&mut listener, "client id");
    let redirect = format!("client tracking on redirect {id}");
    assert_eq!(
        ask(&mut writer, &redirect),
        "ERR The client ID you want redirect to does not exist"
    );
    assert_eq!(ask(&mut reader, &redirect), "OK");
    assert_eq!(
        ask(&mut reader, "client trackinginfo"),
        format!("flags on redirect {id} prefixes ")
    );
    assert_eq!(
        ask(&mut listener, "subscribe __redis__:invalidate"),
        "subscribe __redis__:invalidate 1"
    );
    for key in [0, 1].map(|shard| key_in_shard("k", shard, 2)) {
        assert_eq!(ask(&mut reader, &format!("get {key}")), "Nil");
        assert_eq!(ask(&mut writer, &format!("set {key} 1")), "OK");
        assert_eq!(next(&mut listener), format!("message __redis__:invalidate {key}"));
    }
    let shown = ask(&mut reader, "client info");
    for field in [" flags=t ", " cmd=client|info ", &format!(" redir={id} ")] {
        assert!(shown.contains(field), "{shown}");
    }

    let mut listener = cluster.client(REGIONS[3]);
    assert_eq!(ask(&mut writer, "config set notify-keyspace-events Egx"), "OK");
    assert_eq!(ask(&mut writer, "config get notify-keyspace-events"), "notify-keyspace-events gxE");
    ask(&mut listener, "psubscribe __keyevent@*");
    assert_eq!(ask(&mut writer, "set session 1 px 500"), "OK");
    for event in ["expire", "expired"] {
        assert_eq!(
            next(&mut listener),
            format!("pmessage __keyevent@* __keyevent@0__:{event} session")
        );
    }

    assert_eq!(ask(&mut monitor, "monitor"), "OK");
    for line in ["auth default secret", "uath secret", "hello 2 auth default secret", "echo a\"\n"]
    {
        ask(&mut reader, line);
    }
    for shown in [
        r#""auth" "(redacted)" "(redacted)""#,
        r#""hello" "2" "auth" "(redacted)" "(redacted)""#,
        r#""echo" "a\"\n""#,
    ] {
        assert_eq!(next(&mut monitor).split_once("] ").unwrap().1, shown);
    }
}
