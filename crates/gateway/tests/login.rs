//! Logging in and roles, on a gateway that has no replica: a refusal must need none.

use std::time::Duration;

use cluster::{Lane, NodeId, Role, User};
use waybill_gateway::{ClientId, Config, Event, Gateway, Verdict};

const START: Duration = Duration::ZERO;

struct Session {
    gateway: Gateway,
    client: ClientId,
}

impl Session {
    fn stranger() -> Session {
        Session::among(Vec::new())
    }

    fn among(users: Vec<User>) -> Session {
        let config = Config {
            users,
            requires_login: true,
            ..Config::new(NodeId(0), "n".into(), vec![vec![Lane(0)]])
        };
        let mut gateway = Gateway::new(config, 1);
        let client = gateway.handle_connect(
            START,
            "10.0.0.1:1".parse().unwrap(),
            waybill_gateway::Entrance::Plain,
        );
        Session { gateway, client }
    }

    fn of(role: Role) -> Session {
        let mut session = Session::stranger();
        session.send("AUTH app secret");
        assert_eq!(session.judge(Verdict::Accepted(role)), "+OK\r\n");
        session
    }

    fn send(&mut self, lines: &str) -> String {
        self.gateway.handle_input(START, self.client, format!("{lines}\r\n").as_bytes());
        self.replies(START)
    }

    fn judge(&mut self, verdict: Verdict) -> String {
        let attempt = self.gateway.poll_attempt().unwrap();
        assert_eq!((&attempt.user[..], &attempt.password[..]), (&b"app"[..], &b"secret"[..]));
        self.gateway.handle_verdict(attempt.client, verdict);
        self.replies(START)
    }

    fn replies(&mut self, now: Duration) -> String {
        self.gateway.advance(now, &mut |_, _| None);
        let replies =
            String::from_utf8(Vec::from_iter(self.gateway.outputs(self.client)).concat()).unwrap();
        self.gateway.handle_written(now, self.client, replies.len());
        replies
    }

    fn has_asked(&mut self, event: fn(ClientId) -> Event) -> bool {
        std::iter::from_fn(|| self.gateway.poll_event()).any(|asked| asked == event(self.client))
    }
}

#[test]
fn a_stranger_may_only_log_in() {
    let mut session = Session::stranger();
    for command in ["PING", "GET k", "MULTI", "WB.UNCLAIMED k", "HELLO 3", "HELLO 3 SETNAME x"] {
        assert!(session.send(command).starts_with("-NOAUTH"), "{command}");
    }
    session.send("AUTH app secret\r\nPING");
    let replies = session.judge(Verdict::Denied);
    assert!(replies.starts_with("-WRONGPASS") && replies.contains("-NOAUTH"), "{replies}");
}

#[test]
fn commands_behind_a_login_wait_for_it_even_after_a_half_close() {
    let mut session = Session::stranger();
    let long = "x".repeat(20_000);
    assert_eq!(session.send(&format!("HELLO 3 AUTH app secret SETNAME w\r\nECHO {long}")), "");
    session.gateway.handle_eof(START, session.client);
    assert_eq!(session.replies(START), "");
    assert!(!session.has_asked(Event::Close));
    let replies = session.judge(Verdict::Accepted(Role::ReadOnly));
    assert!(replies.starts_with("%7") && replies.ends_with(&format!("{long}\r\n")));
    assert!(session.has_asked(Event::Close));
}

#[test]
fn a_stranger_gets_little_room_and_little_time() {
    for request in ["*11", "*2\r\n$4\r\nAUTH\r\n$20000"] {
        let mut session = Session::stranger();
        assert!(session.send(request).starts_with("-ERR Protocol error"));
        assert!(session.has_asked(Event::Close));
    }
    let mut noisy = Session::stranger();
    noisy.send(&"x\r\n".repeat(10_000));
    assert!(noisy.has_asked(Event::Abort));

    for (mut session, is_dropped) in
        [(Session::stranger(), true), (Session::of(Role::Admin), false)]
    {
        session.replies(START);
        session.replies(Duration::from_secs(11));
        assert_eq!(session.has_asked(Event::Abort), is_dropped);
    }
}

#[test]
fn a_role_holds_however_the_command_is_wrapped() {
    let writes = ["LPOP k", "getex k", "WB.ONCE 1 INCR k", "WB.REQUEUE k 1", "WB.DROP k 1"];
    let chores =
        ["FLUSHALL", "flushdb", "CONFIG GET *", "SLOWLOG GET", "CLIENT LIST", "CLIENT KILL ID 1"];
    for role in [Role::ReadOnly, Role::ReadWrite, Role::Admin] {
        let least = writes.map(|command| (command, Role::ReadWrite)).into_iter();
        let least = least.chain(chores.map(|command| (command, Role::Admin)));
        for (command, least) in least.chain([("GET k", Role::ReadOnly)]) {
            let is_refused = Session::of(role).send(command).starts_with("-NOPERM");
            assert_eq!(is_refused, role < least, "{role:?} {command}");
            let replies = Session::of(role).send(&format!("MULTI\r\n{command}\r\nEXEC"));
            assert!(!is_refused || replies.contains("-EXECABORT"), "{role:?} {command}");
        }
    }
}

#[test]
fn a_user_that_is_removed_or_demoted_loses_its_connections() {
    for (name, role, is_closed) in
        [("app", Role::Admin, false), ("app", Role::ReadOnly, true), ("other", Role::Admin, true)]
    {
        let mut session = Session::of(Role::Admin);
        let user = User::new(name, role);
        session.gateway.review_users(START, &[user]);
        session.replies(START);
        assert_eq!(session.has_asked(Event::Close), is_closed);
    }
}

#[test]
fn a_connection_cannot_hold_memory_in_its_name() {
    let mut session = Session::of(Role::ReadOnly);
    let name = "n".repeat(1024);
    assert_eq!(session.send(&format!("CLIENT SETNAME {name}")), "+OK\r\n");
    for command in ["CLIENT SETNAME", "HELLO 2 SETNAME"] {
        let reply = session.send(&format!("{command} {name}n"));
        assert_eq!(reply, "-ERR a client name has at most 1024 bytes\r\n");
    }
}

/// It has the keys and channels that begin with `my`, in these databases.
fn confined(databases: &[u8]) -> Session {
    let (mut session, mine) = (Session::stranger(), Some(vec!["my*".to_string()]));
    let (keys, channels, databases) = (mine.clone(), mine, Some(databases.to_vec()));
    let user = User { keys, channels, databases, ..User::new("app", Role::ReadWrite) };
    session.gateway.set_users(vec![user, User::new("root", Role::Admin)]);
    session.send("AUTH app secret");
    session.judge(Verdict::Accepted(Role::ReadWrite));
    session
}

#[test]
fn permissions_hold_however_the_command_is_wrapped() {
    let commands = [
        "GET ?",
        "MGET my ?",
        "MSET my other ? v",
        "BLMOVE my ? LEFT LEFT 0",
        "LMPOP 2 my ? LEFT",
        "ZUNIONSTORE ? 1 my",
        "WATCH my ?",
        "WB.ONCE other RENAME my ?",
        "WB.UNCLAIMED ?",
        "WB.REQUEUE ? 1",
        "WB.ONCE 1 WB.DROP ? 1",
        "PUBLISH ? other",
        "WB.ONCE 1 SPUBLISH ? other",
        "SUBSCRIBE my ?",
        "SSUBSCRIBE ?",
        "PSUBSCRIBE ?.*",
        "PUBSUB NUMSUB my ?",
    ];
    for command in commands {
        let [own, other] = ["my1", "other"].map(|name| command.replace('?', name));
        assert_eq!(confined(&[0]).send(&own), "", "{own} waits for its shard");
        assert!(confined(&[0]).send(&other).starts_with("-NOPERM"), "{other}");
        let replies = confined(&[0]).send(&format!("MULTI\r\n{other}\r\nEXEC"));
        assert!(replies.contains("-EXECABORT") || other.starts_with("WATCH"), "{other}");
        let is_about_keys = !command.contains("PUB") && !command.contains("SUB");
        assert_eq!(confined(&[1]).send(&own).starts_with("-NOPERM"), is_about_keys, "{own}");
    }
    for command in
        ["RANDOMKEY", "PSUBSCRIBE m*", "PSUBSCRIBE *my*", "MULTI\r\nKEYS my*", "SELECT 1"]
    {
        assert!(confined(&[0]).send(command).contains("-NOPERM"), "{command}");
    }
    let replies = confined(&[0]).send("WATCH other\r\nMULTI\r\nSET my 1\r\nEXEC");
    assert!(replies.ends_with("its WATCH has failed\r\n"), "it ran unguarded: {replies}");
}

#[test]
fn a_user_sees_its_own_permissions_and_no_others() {
    let mut session = confined(&[0, 3]);
    assert_eq!(session.send("ACL WHOAMI"), "$3\r\napp\r\n");
    let shown = session.send("ACL GETUSER app");
    assert!(["~my*", "&my*", "0,3"].iter().all(|rule| shown.contains(rule)), "{shown}");
    for command in ["ACL GETUSER root", "ACL LIST", "ACL USERS"] {
        assert!(session.send(command).starts_with("-NOPERM"), "{command}");
    }
}

#[test]
fn reset_gives_a_stranger_no_more_time() {
    let mut session = Session::stranger();
    let nine = Duration::from_secs(9);
    session.gateway.handle_input(nine, session.client, b"RESET\r\n");
    assert_eq!(session.replies(nine), "+RESET\r\n");
    session.replies(Duration::from_secs(11));
    assert!(session.has_asked(Event::Abort));
}

#[test]
fn a_guess_is_counted_once_whether_or_not_its_client_waits() {
    let mut session = Session::stranger();
    session.send("AUTH app secret");
    session.judge(Verdict::Denied);
    assert_eq!(session.gateway.stats().wrong_passwords, 1);
    session.send("AUTH app secret");
    let attempt = session.gateway.poll_attempt().unwrap();
    session.gateway.handle_verdict(attempt.client, Verdict::Busy);
    assert_eq!(session.gateway.stats().wrong_passwords, 2);
}

#[test]
fn strangers_who_send_on_behind_their_passwords_evict_only_each_other() {
    let mut user = Session::of(Role::Admin);
    let half = "x".repeat(50_000);
    user.gateway.handle_input(
        START,
        user.client,
        format!("*2\r\n$4\r\nECHO\r\n$100000\r\n{half}").as_bytes(),
    );
    let input = format!("AUTH app guess\r\n{}", "x".repeat(100_000));
    let strangers = Vec::from_iter((0..1000).map(|_| {
        let peer = "10.0.0.2:1".parse().unwrap();
        let id = user.gateway.handle_connect(START, peer, waybill_gateway::Entrance::Plain);
        user.gateway.handle_input(START, id, input.as_bytes());
        id
    }));
    (0..1000).for_each(|_| drop(user.replies(START)));
    let evicted = strangers.iter().filter(|&&id| user.gateway.output(id).starts_with(b"-OOM"));
    assert_eq!(evicted.count(), 1000 - (64 << 20) / 100_000);
    assert!(user.send(&half).starts_with("$100000"));
}

#[test]
fn a_command_that_only_redis_would_run_spoils_its_transaction() {
    for line in ["CONFIG SET maxmemory 1", "ACL SETUSER x", "COMMAND NOPE"] {
        let replies = Session::of(Role::Admin).send(&format!("MULTI\r\n{line}\r\nEXEC"));
        assert!(replies.contains("-EXECABORT"), "{line}: {replies}");
    }
    let replies = Session::of(Role::Admin).send("MULTI\r\nPING a b\r\nCLUSTER INFO\r\nEXEC");
    assert!(replies.contains("*2\r\n-ERR"), "{replies}");
}

#[test]
fn a_user_with_strict_writes_is_strict_until_the_connection_says_otherwise() {
    let user = User { strict_writes: true, ..User::new("app", Role::ReadWrite) };
    let mut session = Session::among(vec![user]);
    session.send("AUTH app secret");
    session.judge(Verdict::Accepted(Role::ReadWrite));
    let mut now = START;
    let mut is_refused_as_strict = |lines: &str| {
        session.gateway.handle_input(now, session.client, format!("{lines}\r\n").as_bytes());
        let replies = String::from_iter((0..20).map(|_| {
            now += Duration::from_millis(100);
            session.replies(now)
        }));
        assert!(replies.contains("TRYAGAIN"), "{replies}");
        replies.contains("send WB.WRITES STRICT")
    };
    assert!(!is_refused_as_strict("INCR a") && is_refused_as_strict("INCR b"));
    assert!(!is_refused_as_strict("WB.WRITES OVERLAPPED\r\nINCR a"));
    assert!(!is_refused_as_strict("INCR b"));
}

#[test]
fn a_monitor_stays_with_the_admin_who_began_it() {
    let mut session = Session::of(Role::Admin);
    session.send("MONITOR");
    for login in ["AUTH other secret", "HELLO 2 AUTH other secret"] {
        assert!(session.send(login).contains("-ERR a monitor cannot log in as another user"));
    }
}

#[test]
fn a_monitor_sees_neither_the_cluster_file_nor_a_hidden_command_under_once() {
    let mut session = Session::of(Role::Admin);
    session.send("MONITOR");
    let mut shown = String::new();
    for line in ["ACL SETUSER a >hunter2", "CONFIG SET requirepass hunter2", "WB.ASK hunter2"] {
        shown += &session.send(&format!("WB.ONCE id {line}"));
    }
    shown += &session.send("WB.ONCE AUTH hunter2");
    shown += &session.send("WB.ASK hunter2");
    let search = session.gateway.poll_search().unwrap();
    session.gateway.handle_found(search.client, resp::Reply::OK);
    shown += &(session.replies(START) + &session.replies(START));
    assert!(shown.contains("WB.ONCE") && shown.contains("+OK"), "{shown}");
    assert!(shown.lines().all(|it| it.starts_with('-') || !it.contains("hunter2")), "{shown}");
}

#[test]
fn a_monitor_sees_no_password_under_once() {
    let mut session = Session::of(Role::Admin);
    session.send("MONITOR");
    let shown = session.send("WB.ONCE id AUTH hunter2\r\nWB.ONCE id HELLO 2 AUTH app hunter2")
        + &session.replies(START);
    assert!(shown.lines().all(|it| it.starts_with('-') || !it.contains("hunter2")), "{shown}");
}

/// redis-py's cluster client routes these by that flag, since they have no key.
#[test]
fn command_flags_what_concerns_channels_as_pubsub() {
    let mut session = Session::of(Role::ReadOnly);
    let mut is_flagged = |name| session.send(&format!("COMMAND INFO {name}")).contains("+pubsub");
    for name in ["publish", "spublish", "pubsub", "subscribe", "psubscribe", "sunsubscribe"] {
        assert!(is_flagged(name), "{name}");
    }
    assert!(!is_flagged("get"));
}
