use std::time::Duration;

use waybill_cluster::{Config, Lane, NODES_MAX, NodeId, ShardId};

const FILE: &str = r#"cluster = "test"
[[node]]
name = "a"
region = "us"
client = "127.0.0.1:1"
peer = "127.0.0.1:2"
data = "a"
shards = [0, 1]
[[node]]
name = "b"
region = "ap"
client = "b.example:1"
peer = "b.example:2"
data = "b"
shards = [0]
[[node]]
name = "c"
region = "eu"
client = "[::1]:1"
peer = "[::1]:2"
data = "c"
shards = [1, 0]
[round_trips]
us = { ap = 150 }
eu = { us = 80 }
[dial.eu]
a = "10.0.0.1:9"
[limits]
max_memory = "2 MiB"
[tuning]
heartbeat_interval = "3ms"
"#;

#[test]
fn placement_follows_the_file() {
    let config = Config::parse(FILE).unwrap();
    assert_eq!(config.shard_count(), 2);
    assert_eq!(config.hosts(ShardId(1)), [0, 2].map(NodeId));
    assert_eq!(config.lane_of(ShardId(1), NodeId(2)), Some(Lane(1)));
    assert_eq!(config.nearest_lanes(NodeId(0)), [&[0, 2, 1].map(Lane)[..], &[0, 1].map(Lane)]);
    assert_eq!(config.dial_address(NodeId(2), NodeId(0)).as_str(), "10.0.0.1:9");
    assert_eq!(config.dial_address(NodeId(1), NodeId(0)).as_str(), "127.0.0.1:2");
    assert_eq!(config.limits.max_memory, 2 << 20);
    assert_eq!(config.tuning.heartbeat_interval, Some(Duration::from_millis(3)));
}

#[test]
fn permissions_that_cannot_be_kept_are_mistakes() {
    let many = format!("keys = {:?}", ["k"; 65]);
    for (role, line, advice) in [
        ("admin", "keys = ['a*']", "an admin can"),
        ("read-write", "databases = [16]", "from 0 to 15"),
        ("read-only", &many, "at most 64 patterns"),
    ] {
        let user = format!("[[user]]\nname = 'a'\nrole = '{role}'\npassword_hash = '$argon2id$'\n");
        let error = Config::parse(&format!("{FILE}{user}{line}")).unwrap_err();
        assert!(error.to_string().contains(advice), "{error}");
    }
}

#[test]
fn a_user_has_the_clusters_hold_or_their_own() {
    let user = |name, hold| {
        format!("[[user]]\nname = '{name}'\nrole = 'admin'\npassword_hash = '$argon2id$'\n{hold}\n")
    };
    let users = user("a", "") + &user("b", "hold = '0s'");
    let holds = Config::parse(&format!("{FILE}[clients]\nhold = '1m'\n{users}")).unwrap().holds();
    assert_eq!([&b""[..], b"a", b"b"].map(|name| holds.of(name).as_secs()), [60, 60, 0]);
    let error = Config::parse(&(FILE.to_owned() + &user("c", "hold = '31m'"))).unwrap_err();
    assert!(error.to_string().contains("line 36: a hold lasts at most"), "{error}");
}

#[test]
fn a_reply_is_late_by_the_library_unless_the_file_names_that() {
    let parse = |lines: &str| Config::parse(&format!("{FILE}[clients]\n{lines}\n"));
    let millis = |lines| {
        let clients = parse(lines).unwrap().clients;
        ["", "GlidePy", "GlideJS", "redis-rs"].map(|it| clients.patience_of(it).reply.as_millis())
    };
    assert_eq!(millis(""), [2000, 220, 220, 450]);
    assert_eq!(millis("late_after = '5s'"), [5000, 220, 220, 450]);
    assert_eq!(millis("late_after = '300ms'"), [300, 220, 220, 300]);
    let named = "library_late_after = { GLIDE = '1s', GlidePy = '3s' }";
    assert_eq!(millis(named), [2000, 3000, 1000, 450]);
    for wrong in ["late_after = '0s'", "library_late_after.glide = '1h'"] {
        assert!(parse(wrong).unwrap_err().to_string().contains("at most 30 minutes"));
    }
}

#[test]
fn a_mistake_names_its_line_and_fix() {
    for (right, wrong, line, advice) in [
        ("data = \"b\"", "dta = \"b\"", 14, "expected one of"),
        ("name = \"c\"", "name = \"a\"", 17, "rename one"),
        ("b.example:2", "b.example", 13, "host:port"),
        ("shards = [0]", "shards = [0, 3]", 15, "no node hosts shard 2"),
        ("shards = [0]", "shards = [0, 0]", 15, "list it once"),
        ("us = 80", "usa = 80", 25, "use one of us, ap, eu"),
        ("a = \"10", "z = \"10", 27, "no node named"),
        ("2 MiB", "0", 29, "64 MiB"),
        ("max_memory = \"2 MiB\"", "max_request = \"1 GiB\"", 29, "at most \"256 MiB\""),
        ("3ms", "0s", 31, "5ms"),
    ] {
        let error = Config::parse(&FILE.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(&format!("line {line}:")) && error.contains(advice), "{error}");
    }
}

#[test]
fn a_mistake_in_security_names_its_line_and_never_a_password() {
    let secure = format!(
        "{FILE}[security]\nclient_tls = true\ncertificates = \"certs\"\n\
         [[user]]\nname = \"app\"\nrole = \"admin\"\npassword_hash = \"$argon2id$x\"\n"
    );
    assert!(!format!("{:?}", Config::parse(&secure).unwrap()).contains("argon2"));
    for (right, wrong, line, advice) in [
        ("certificates = \"certs\"", "", 33, "name their folder"),
        ("\"admin\"", "\"root\"", 37, "read-write"),
        ("$argon2id$x", "hunter2", 38, "waybill hash-password"),
        ("name = \"b\"", "name = \"B.1\"", 10, "lower-case"),
    ] {
        let error = Config::parse(&secure.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(&format!("line {line}:")) && error.contains(advice), "{error}");
        assert!(!error.contains("hunter2"));
    }
}

#[test]
fn more_nodes_than_can_keep_their_times_apart_are_refused() {
    let parse = |count: usize| {
        let node = |n| {
            format!(
                "[[node]]\nname = 'n{n}'\nregion = 'r'\nclient = 'h{n}:1'\npeer = 'h{n}:2'\n\
                 data = 'd'\nshards = [{n}]\n"
            )
        };
        Config::parse(&format!("cluster = 'test'\n{}", String::from_iter((0..count).map(node))))
    };
    assert!(parse(NODES_MAX).is_ok());
    assert!(parse(NODES_MAX + 1).err().unwrap().to_string().contains("over 4096 nodes"));
}

#[test]
fn a_revision_may_only_add_and_remove() {
    let file = |revision: u32, removed: &str, hosted: &[&str]| {
        let mut text = format!(
            "cluster = 'c'\nrevision = {revision}\nfounding_shards = 2\nremoved_shards = [{removed}]\n"
        );
        for (name, shards) in hosted.iter().map(|it| it.split_at(1)) {
            text += &format!(
                "[[node]]\nname = '{name}'\nregion = 'r'\nclient = '{name}:1'\npeer = '{name}:2'\n\
                 data = 'd'\nshards = [{shards}]\n"
            );
        }
        Config::parse(&text).unwrap()
    };
    let old = file(2, "1", &["a0", "b0,2", "c"]);
    assert_eq!(Vec::from_iter(old.shard_ids()), [0, 2].map(ShardId));
    assert_eq!(Vec::from_iter(old.node_ids()), [0, 1].map(NodeId));
    assert_eq!(file(3, "1,2", &["a0,3", "b0", "c3", "d3"]).check_follows(&old), Ok(()));
    for (new, advice) in [
        (file(1, "1", &["a0", "b0,2", "c"]), "it is revision 1"),
        (file(2, "1", &["a0", "b0,2", "c3"]), "raise `revision`"),
        (file(3, "1", &["b0,2", "a0", "c"]), "the table of a"),
        (file(3, "1", &["a0", "b0,2"]), "the table of c"),
        (file(3, "1", &["a0,2", "b0,2", "c"]), "the hosts of shard 2 cannot change"),
        (file(3, "", &["a0", "b0,2", "c1"]), "cannot be used again"),
        (file(3, "1", &["a0", "b0", "c"]), "shard 2 is missing"),
    ] {
        let why = new.check_follows(&old).unwrap_err();
        assert!(why.contains(advice), "{why}");
    }
}

#[test]
fn a_log_only_node_is_the_last_of_five_and_can_only_be_added() {
    let node = |name: &str, region: &str, rest: &str| {
        format!(
            "[[node]]\nname = '{name}'\nregion = '{region}'\nclient = '{name}:1'\npeer = '{name}:2'\n\
             data = 'd'\nshards = [0]\n{rest}\n"
        )
    };
    let file = |revision: u32, tables: &[&str]| {
        let head = format!("cluster = 'c'\nrevision = {revision}\nfounding_shards = 1\n");
        Config::parse(&(head + &tables.concat())).map_err(|why| why.to_string())
    };
    let [a, b, c, d, e] = ["a", "b", "c", "d", "e"].map(|it| node(it, it, ""));
    let (four, fifth) = (&[&*a, &b, &c, &d].concat(), &node("e", "e", "log_only = true"));

    let first = file(1, &[fifth, four]).unwrap();
    assert_eq!(first.hosts(ShardId(0)), [1, 2, 3, 4, 0].map(NodeId));
    assert_eq!(first.full_hosts(ShardId(0)), [1, 2, 3, 4].map(NodeId));
    for (tables, advice) in [
        (&[&*a, &b, &c, fifth][..], "needs four full ones"),
        (&[&a, &b, &c, &node("d", "d", "log_only = true"), fifth], "needs four full ones"),
        (&[four, &node("e", "a", "log_only = true")], "in a fifth region"),
        (&[four, fifth, "[tuning]\ncommit = 'nearest'"], "take commit = \"nearest\" out"),
    ] {
        let why = file(1, tables).unwrap_err();
        assert!(why.contains(advice), "{why}");
    }

    let follows = |new: &[&str], old: &[&str]| file(2, new)?.check_follows(&file(1, old)?);
    assert_eq!(follows(&[four, fifth], &[four]), Ok(()));
    assert!(follows(&[four, &e], &[four]).unwrap_err().contains("cannot change"));
    assert!(follows(&[four, &e], &[four, fifth]).unwrap_err().contains("`log_only` of e"));
    let idle = fifth.replace("[0]", "[]");
    assert!(follows(&[four, &idle], &[four, fifth]).unwrap_err().contains("cannot change"));
}
