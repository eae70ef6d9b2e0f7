//! A cluster set up as docs/operations.md says: `init`, `form` and `node`, with TLS and passwords.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;

use crate::common::{WAYBILL, call, eventually};
use cluster::ShardId;
use lab::local::free_ports;
use lab::{Authority, Client, Login};
use resp::Reply;
use tempfile::TempDir;

/// One host, and so one node, in each of the regions a, b, c and d.
struct Site {
    folder: TempDir,
    port: u16,
    passwords: BTreeMap<String, String>,
    processes: BTreeMap<String, Child>,
}

impl Site {
    fn init(regions: usize) -> Site {
        Site::init_with(regions, "")
    }

    fn init_with(regions: usize, options: &str) -> Site {
        let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
        let mut site =
            Site { folder, port, passwords: BTreeMap::new(), processes: BTreeMap::new() };
        let hosts = ["a=127.0.0.2", "b=127.0.0.3", "c=127.0.0.4", "d=127.0.0.5"];
        let regions = hosts[..regions].join(" --region ");
        let printed = site.run(&format!(
            "init --dir . --data data --port {port} --client-name balancer --region {regions}{options}"
        ));
        for line in printed.unwrap().lines() {
            if let [user, _role, password] = line.split_whitespace().collect::<Vec<_>>()[..] {
                site.passwords.insert(user.into(), password.into());
            }
        }
        site
    }

    fn found(regions: usize) -> Site {
        Site::init(regions).form_and_start(regions)
    }

    fn form_and_start(self, regions: usize) -> Site {
        let mut site = self;
        for name in &["a-0", "b-0", "c-0", "d-0"][..regions] {
            site.run(&format!("form --config cluster.toml --name {name}")).unwrap();
            site.start(name, "cluster.toml", name);
        }
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(WAYBILL);
        command.args(words.split(' ')).current_dir(self.folder.path());
        command
    }

    fn run(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    fn start(&mut self, label: &str, file: &str, name: &str) {
        let log = File::create(self.path(&format!("{label}.log"))).unwrap();
        let mut command =
            self.command(&format!("node --config {file} --name {name} --log-level debug"));
        self.processes.insert(label.into(), command.stderr(log).spawn().unwrap());
    }

    fn signal(&self, label: &str, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(&self.processes[label]);
        rustix::process::kill_process(pid, signal).unwrap();
    }

    fn kill(&mut self, label: &str) {
        self.signal(label, rustix::process::Signal::KILL);
        self.exit_code(label);
    }

    fn reload(&self, label: &str, expected: &str) {
        let count = self.log(label).matches(expected).count();
        self.signal(label, rustix::process::Signal::HUP);
        eventually(expected, || (self.log(label).matches(expected).count() > count).then_some(()));
    }

    fn exit_code(&mut self, label: &str) -> Option<i32> {
        let child = self.processes.get_mut(label).unwrap();
        eventually("an exit", || child.try_wait().unwrap()).code()
    }

    fn log(&self, label: &str) -> String {
        fs::read_to_string(self.path(&format!("{label}.log"))).unwrap()
    }

    fn edit(&self, change: impl FnOnce(String) -> String) {
        let path = self.path("cluster.toml");
        fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
    }

    fn address(&self, host: u8) -> SocketAddr {
        ([127, 0, 0, host], self.port).into()
    }

    /// The status code and the rest of what the first host's HTTP port answers.
    fn get(&self, path: &str, header: &str) -> (u16, String) {
        let address = ("127.0.0.2", self.port + 2);
        let mut stream = eventually("the HTTP port", || TcpStream::connect(address).ok());
        write!(stream, "GET {path} HTTP/1.1\r\nhost: test\r\n{header}\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response)
    }

    /// The value of the series of this name whose last label has this value.
    fn metric(&self, name: &str, label: &str, header: &str) -> f64 {
        let metrics = self.get("/metrics", header).1;
        let mut series =
            metrics.lines().filter(|line| line.starts_with(&format!("waybill_{name}{{")));
        let value = series.find_map(|line| line.split_once(&format!("\"{label}\"}} ")));
        value.expect(&metrics).1.parse().unwrap()
    }

    /// What redis-cli prints for these commands, if it shows the certificate `STEM.pem`.
    fn redis_cli(&self, stem: &str, commands: &str) -> String {
        let port = self.port;
        let script = format!(
            "printf '{commands}\\n' | redis-cli -h 127.0.0.2 -p {port} --tls --cacert certs/ca.pem \
             --cert {stem}.pem --key {stem}.key 2>&1"
        );
        let output = Command::new("sh").args(["-c", &script]).current_dir(&self.folder).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    }

    fn connect(&self, host: u8, user: Option<&str>) -> Client {
        let login = Login {
            user: user.map(String::from),
            password: user.map(|user| self.passwords[user].clone()),
            cacert: Some(Authority::load(&self.path("certs/ca.pem")).unwrap()),
            tls_name: None,
        };
        eventually("a connection", || Client::connect_as(self.address(host), &login).ok())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (label, mut child) in std::mem::take(&mut self.processes) {
            let _ = child.kill().and_then(|()| child.wait());
            if thread::panicking() {
                let log = self.log(&label);
                let lines: Vec<_> = log.lines().filter(|line| !line.contains("DEBUG")).collect();
                eprintln!("--- {label}\n{}", lines.join("\n"));
            }
        }
    }
}

#[track_caller]
fn assert_error(reply: Reply, code: &str) {
    assert!(matches!(&reply, Reply::Error(error) if error.starts_with(code)), "{reply:?}");
}

/// For a write that may be sent again, whatever became of it.
fn set(client: &mut Client, key: &str) {
    eventually("a write", || (call(client, &format!("SET {key} 1")) == Reply::OK).then_some(()));
}

#[test]
fn init_gives_each_region_one_replica_of_each_shard() {
    let site = Site::init(1);
    site.run("init --dir x --region a=h1,h2,h2 --region b=h3,::1 --shards 7 --rtt a:b=80").unwrap();
    let config = cluster::Config::load(&site.path("x/cluster.toml")).unwrap();
    assert_eq!(config.shard_count(), 7);
    for shard in 0..7 {
        let regions = config.hosts(ShardId(shard)).iter().map(|&node| &config.nodes[node].region);
        assert!(regions.eq(["a", "b"]));
    }
    for (words, advice) in [
        ("--dir x --region a=h1", "already exists"),
        ("--dir y --region a=h1 --region b=h1", "a host is in one region"),
        ("--dir y --region a=h1 --region a=h2", "named twice"),
        ("--dir y --region a=h1,h2 --shards 1", "use 2 shards or more"),
        ("--dir y --region a=h1 --rtt a:z=5", "no node is in region"),
    ] {
        let error = site.run(&format!("init {words}")).unwrap_err();
        assert!(error.contains(advice), "{error}");
    }
}

#[test]
fn a_shard_on_a_new_host_and_on_old_nodes_takes_the_place_of_the_first() {
    let mut site = Site::found(3);
    let mut client = site.connect(2, Some("app"));
    set(&mut client, "k");
    site.edit(|file| file + "# A remark.\n");
    let add = format!("add-shards --config cluster.toml --data data --port {}", site.port);
    assert!(site.run(&format!("{add} --region a=b-0")).unwrap_err().contains("is in b"));
    let regions = "--region a=a-0 --region b=b-0 --region d=127.0.0.5 --rtt a:d=5";
    assert!(site.run(&format!("{add} {regions}")).unwrap().contains("form and start d-0"));
    let password = site.passwords["admin"].clone();
    let drain =
        format!("rebalance --config cluster.toml --drain 0 --user admin --password {password}");
    eventually("a refusal", || site.run(&drain).unwrap_err().contains("reload them").then_some(()));
    ["a-0", "b-0", "c-0"].iter().for_each(|node| site.reload(node, "reloaded addresses"));
    site.run("form --config cluster.toml --name d-0").unwrap();
    site.start("d-0", "cluster.toml", "d-0");

    let remove =
        &format!("remove-shards --config cluster.toml 0 --user admin --password {password}");
    assert!(site.run(remove).unwrap_err().contains("is not empty"));
    site.run(&drain).unwrap();
    assert!(eventually("every replica to be empty", || site.run(remove).ok()).contains("c-0"));
    ["a-0", "b-0", "d-0"].iter().for_each(|node| site.reload(node, "reloaded addresses"));
    site.reload("c-0", "removes this node");
    assert_eq!(site.exit_code("c-0"), Some(0));
    assert_eq!(call(&mut client, "INCR k"), Reply::Integer(2));
    assert_eq!(call(&mut site.connect(5, Some("app")), "INCR k"), Reply::Integer(3));
    assert!(fs::read_to_string(site.path("cluster.toml")).unwrap().contains("# A remark."));
}

#[test]
fn a_running_cluster_gains_a_log_only_voter_which_later_shards_get_too() {
    let mut site = Site::found(4);
    let mut client = site.connect(2, Some("app"));
    set(&mut client, "k");
    let add = format!("add-log-only --config cluster.toml --data data --port {}", site.port);
    let refusal = site.run(&format!("{add} --region a=127.0.0.6")).unwrap_err();
    assert!(refusal.contains("fifth region"), "{refusal}");
    let printed = site.run(&format!("{add} --region e=127.0.0.6 --rtt a:e=5")).unwrap();
    assert!(printed.contains("with 2 regions down") && printed.contains("start e-0"), "{printed}");
    let login = format!("--user admin --password {}", site.passwords["admin"]);
    eventually("the file", || site.run(&format!("apply --config cluster.toml {login}")).ok());
    site.start("e-0", "cluster.toml", "e-0");
    let is_healthy = || site.run("status --config cluster.toml --can-stop c-0 d-0").ok();
    eventually("its vote", is_healthy);
    ["c-0", "d-0"].iter().for_each(|node| site.kill(node));
    set(&mut client, "k");

    let regions = "--region a=a-0 --region b=b-0 --region c=c-0 --region d=d-0";
    site.run(&format!("add-shards --config cluster.toml {regions}")).unwrap();
    let config = cluster::Config::load(&site.path("cluster.toml")).unwrap();
    assert_eq!(config.log_only_host(ShardId(1)), config.node_id("e-0").ok());
}

#[test]
fn a_spare_takes_the_seat_of_a_log_only_voter() {
    let site = Site::init_with(4, " --log-only e=127.0.0.6 --spares e=127.0.0.7");
    site.edit(|file| format!("fleet.replace_after = '2s'\n{file}"));
    let mut site = site.form_and_start(4);
    site.run("form --config cluster.toml --name e-0").unwrap();
    ["e-0", "e-spare-0"].iter().for_each(|name| site.start(name, "cluster.toml", name));
    let mut client = site.connect(2, Some("app"));
    set(&mut client, "k");
    let can_stop_two = "status --config cluster.toml --can-stop c-0 d-0";
    eventually("its vote", || site.run(can_stop_two).ok());
    site.kill("e-0");
    eventually("a start", || site.log("e-spare-0").contains("started as boot").then_some(()));
    eventually("the spare's vote", || site.run(can_stop_two).ok());
    ["c-0", "d-0"].iter().for_each(|node| site.kill(node));
    set(&mut client, "k");
}

#[test]
fn init_spreads_the_shards_over_the_log_only_hosts() {
    let site = Site::init(1);
    let four = "--region a=h1 --region b=h2 --region c=h3 --region d=h4";
    let printed = site.run(&format!("init --dir x {four} --log-only e=h5,h6 --shards 6")).unwrap();
    assert!(printed.contains("4 copies and a log in 5 regions"), "{printed}");
    let config = cluster::Config::load(&site.path("x/cluster.toml")).unwrap();
    let log_only = config.node_ids().map(|it| &config.nodes[it]).filter(|it| it.log_only);
    assert!(log_only.map(|it| (&*it.name, it.shards.len())).eq([("e-0", 3), ("e-1", 3)]));
    let refusal = site.run("init --dir y --region a=h1 --log-only e=h5").unwrap_err();
    assert!(refusal.contains("four"), "{refusal}");
}

#[test]
fn a_shard_that_was_added_on_nodes_that_then_restarted_can_be_excused() {
    let mut site = Site::found(2);
    set(&mut site.connect(2, Some("app")), "k");
    site.run("add-shards --config cluster.toml --region a=a-0 --region b=b-0").unwrap();
    for name in ["a-0", "b-0"] {
        site.kill(name);
        site.start(name, "cluster.toml", name);
    }
    eventually("the start", || site.log("a-0").contains("listening").then_some(()));
    site.kill("a-0");
    let trust = "trust-disk --config cluster.toml --name a-0 --accept-risk --without-shard";
    assert!(site.run(&format!("{trust} 0,1")).unwrap_err().contains("a shard that waits"));
    site.run(&format!("{trust} 1")).unwrap();
    site.start("a-0", "cluster.toml", "a-0");
    set(&mut site.connect(3, Some("app")), "k");
}

#[test]
fn init_and_status_say_what_a_layout_survives() {
    let site = Site::found(1);
    let mut regions = String::new();
    for (count, words) in (1..).zip([
        "lost with its disk",
        "writes stop while either is down",
        "restarting another stops writes",
        "writes go on with 1 region down",
        "writes go on with 2 regions down",
    ]) {
        regions += &format!(" --region r{count}=h{count}");
        let printed = site.run(&format!("init --dir d{count}{regions}")).unwrap();
        assert!(printed.contains(words), "{printed}");
    }
    set(&mut site.connect(2, Some("app")), "k");
    let status = eventually("a writable shard", || {
        let (Ok(text) | Err(text)) = site.run("status --config cluster.toml");
        text.contains("1 of 1 shard writable").then_some(text)
    });
    assert!(status.starts_with("WARNING") && status.contains("No copy to spare"), "{status}");
    assert!(status.contains("1 copy: survives a restart"), "{status}");
}

#[test]
fn status_names_form_when_it_was_forgotten() {
    let mut site = Site::init(4);
    let names = ["a-0", "b-0", "c-0", "d-0"];
    let await_status = |site: &Site, phrase: &str| {
        eventually(phrase, || {
            let (Ok(text) | Err(text)) = site.run("status --config cluster.toml");
            text.contains(phrase).then_some(text)
        })
    };
    site.run("form --config cluster.toml --name a-0").unwrap();
    names.iter().for_each(|name| site.start(name, "cluster.toml", name));
    let status = await_status(&site, "3 of 4 replicas started with an empty folder");
    assert!(status.contains("`waybill form` has not been run for 1 shard"), "{status}");

    // The advice works.
    for name in &names[1..] {
        site.kill(name);
    }
    for name in &names[1..] {
        site.run(&format!("form --config cluster.toml --name {name}")).unwrap();
        site.start(name, "cluster.toml", name);
    }
    set(&mut site.connect(2, Some("app")), "k");

    // It is not given while any replica that answers has data.
    for name in &names[1..] {
        site.kill(name);
    }
    for name in &names[1..] {
        fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
        site.start(name, "cluster.toml", name);
    }
    let status = await_status(&site, "b, c and d are starting");
    assert!(!status.contains("waybill form"), "{status}");
}

#[test]
fn a_new_cluster_has_this_releases_level_though_its_file_names_none() {
    let (site, level) = (Site::init(3), node::Level::OF_THIS_BUILD);
    let line = format!("least_level = {level}\n");
    site.edit(|file| file.replace(&line, ""));
    let site = site.form_and_start(3);
    let mut client = site.connect(2, Some("admin"));
    eventually("a write", || (call(&mut client, "SET key 1") == Reply::OK).then_some(()));
    let login =
        format!("--config cluster.toml --user admin --password {}", site.passwords["admin"]);
    // A write needs only a majority, and the level rises once every replica has been heard.
    let is_raised = |told: &String| told.starts_with(&format!("Runs at level {level}"));
    eventually("the level", || site.run(&format!("upgrade {login}")).ok().filter(is_raised));

    site.edit(|file| line + &file);
    site.reload("a-0", "`least_level` cannot be raised");
}

#[test]
fn a_node_refuses_to_start_unsafely_and_says_how_to_fix_it() {
    let site = Site::init(1);
    let good = fs::read_to_string(site.path("cluster.toml")).unwrap();
    // The address is reserved for documentation, so no test can listen on it.
    let open = "cluster = \"c\"\n[[node]]\nname = \"a-0\"\nregion = \"a\"\ndata = \"open\"\n\
                shards = [0]\nclient = \"127.0.0.1:1\"\npeer = \"127.0.0.1:2\"\n";
    let wide = |port: u8| open.replace(&format!("127.0.0.1:{port}"), "192.0.2.1:9");
    let _taken = TcpListener::bind(site.address(2)).unwrap();
    for (file, advice) in [
        (wide(1), "add a [[user]]"),
        (wide(2), "set `certificates`"),
        (wide(1) + "[security]\ntrust_everyone_on_the_network = true", "listen on 192.0.2.1"),
        (good.replace("\"certs\"", "\"gone\""), "cannot read the certificate"),
        (good.replace("cluster = \"", "cluster = \"x"), "waybill certify"),
        (good.replace("$v=19$", "$?"), "waybill hash-password"),
        (good.replace("client_tls", "client_tsl"), "line 9"),
        (good, "cannot listen on 127.0.0.2"),
    ] {
        site.edit(|_| file);
        let error = site.run("node --config cluster.toml --name a-0").unwrap_err();
        assert!(error.contains(advice), "{error}");
    }
}

#[test]
fn clients_need_tls_and_a_password_and_stay_within_their_role() {
    let site = Site::found(4);
    let mut stranger = site.connect(2, None);
    assert_error(call(&mut stranger, "GET k"), "NOAUTH");
    assert_error(call(&mut stranger, "AUTH app guess"), "WRONGPASS");
    assert!(Client::connect(site.address(2)).unwrap().call(&["PING"]).is_err());

    let (mut app, mut admin) = (site.connect(2, Some("app")), site.connect(3, Some("admin")));
    let mut viewer = site.connect(4, Some("viewer"));
    set(&mut app, "ready");
    set(&mut admin, "ready");
    assert_eq!(call(&mut app, "RPUSH q first second"), Reply::Integer(2));
    assert_error(call(&mut viewer, "LPOP q"), "NOPERM");
    assert_error(call(&mut app, "FLUSHALL"), "NOPERM");
    assert_error(call(&mut app, "CONFIG GET *"), "NOPERM");
    assert_error(call(&mut viewer, "CONFIG GET *"), "NOPERM");
    assert!(!matches!(call(&mut admin, "CONFIG GET *"), Reply::Error(_)));
    assert_eq!(call(&mut site.connect(4, Some("viewer")), "LLEN q"), Reply::Integer(2));

    assert_eq!(call(&mut app, "WB.ONCE id LPOP q"), Reply::bulk("first"));
    assert_eq!(call(&mut admin, "WB.ONCE id LPOP q"), Reply::bulk("second"));
    assert_eq!(call(&mut site.connect(5, Some("app")), "WB.ONCE id LPOP q"), Reply::bulk("first"));

    let asked = ["INFO everything", "CONFIG GET *", "CLIENT LIST", "SLOWLOG GET"];
    let told = format!("{:?}", asked.map(|command| call(&mut admin, command))) + &site.log("a-0");
    let secrets = site.passwords.values().map(String::as_str);
    for secret in secrets.chain(["guess", "$argon2", "PRIVATE KEY"]) {
        assert!(!told.contains(secret), "{told}");
    }
}

#[test]
fn a_certificate_logs_in_its_user_and_nobody_else() {
    let site = Site::found(1);
    set(&mut site.connect(2, Some("app")), "mine");
    let table = "[[user]]\nname = 'worker'\nrole = 'read-write'\ncertificate_login = true\n\
                 keys = ['mine']\n";
    site.edit(|file| file + table);
    site.reload("a-0", "reloaded addresses");
    site.run("certify --config cluster.toml --user worker").unwrap();
    let error = site.run("certify --config cluster.toml --user app").unwrap_err();
    assert!(error.contains("certificate_login = true"), "{error}");

    let worker = "certs/worker.user";
    assert_eq!(site.redis_cli(worker, r"GET mine\nRESET\nACL WHOAMI"), "1\nRESET\nworker\n");
    assert!(site.redis_cli(worker, "GET other").starts_with("NOPERM"));
    let words = format!("unclaimed --config cluster.toml --cert {worker}.pem --key {worker}.key");
    assert_eq!(site.run(&words).unwrap(), "No job is unclaimed.\n");
    // Passwords go on working, but none fits a user who has no hash.
    let mut client = site.connect(2, Some("app"));
    assert_error(
        call(&mut client, &format!("AUTH worker {}", site.passwords["admin"])),
        "WRONGPASS",
    );
    assert_eq!(site.metric("failed_logins_total", "password", ""), 1.0);

    // Each of these has all but one thing right: the name, the cluster, the authority or the date.
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    site.run("init --dir other --region a=h").unwrap();
    fs::write(site.path("other/cluster.toml"), &file).unwrap();
    site.run("certify --config other/cluster.toml --user worker").unwrap();
    fs::write(site.path("sibling.toml"), file.replacen("cluster = \"", "cluster = \"x", 1))
        .unwrap();
    let is_refused = |stem: &str, sign: &str| {
        let printed = site.redis_cli(stem, "GET mine");
        assert!(printed.contains(sign) && !printed.starts_with('1'), "{stem}: {printed}");
    };
    is_refused("certs/a-0", "NOAUTH");
    is_refused("other/certs/worker.user", "");
    site.run("certify --config sibling.toml --user worker").unwrap();
    is_refused(worker, "NOAUTH");
    site.run("certify --config cluster.toml --user worker --days 0").unwrap();
    eventually("the expiry", || (site.redis_cli(worker, "GET mine") != "1\n").then_some(()));
    assert!(site.metric("failed_logins_total", "certificate", "") >= 4.0);

    // Taking the right from the user takes it from the certificate.
    site.run("certify --config cluster.toml --user worker").unwrap();
    assert_eq!(site.redis_cli(worker, "GET mine"), "1\n");
    let hash = file.lines().find(|line| line.starts_with("password_hash")).unwrap();
    site.edit(|file| {
        file.replace("certificate_login = true", hash) + &table.replace("worker", "w2")
    });
    site.reload("a-0", "reloaded addresses");
    is_refused(worker, "NOAUTH");
}

#[test]
fn the_http_port_can_require_a_password_and_says_when_certificates_expire() {
    let site = Site::init_with(4, " --http-login").form_and_start(4);
    eventually("a healthy cluster", || site.run("status --config cluster.toml").ok());
    for path in ["/", "/metrics", "/report", "/report/slots", "/cluster", "/can-stop"] {
        assert_eq!(site.get(path, "").0, 401, "{path}");
    }
    assert!(site.get("/", "").1.contains("www-authenticate: Basic"));
    for path in ["/health", "/ready", "/ready/reads"] {
        eventually(path, || (site.get(path, "").0 == 200).then_some(()));
    }

    // "me:correct horse battery", which is wrong until the nodes have reloaded.
    let login = "authorization: Basic bWU6Y29ycmVjdCBob3JzZSBiYXR0ZXJ5\r\n";
    assert_eq!(site.get("/metrics", login).0, 401);
    fs::write(site.path("certs/http.password"), "short").unwrap();
    site.reload("a-0", "needs at least 16 characters");
    fs::write(site.path("certs/http.password"), "correct horse battery\n").unwrap();
    site.run("certify --config cluster.toml --name a-0 --days 10").unwrap();
    ["a-0", "b-0", "c-0", "d-0"].iter().for_each(|name| site.reload(name, "reloaded addresses"));
    assert_eq!(site.metric("failed_logins_total", "http", login), 1.0);
    eventually("the node to hear from the others", || {
        site.get("/cluster", login).1.contains(r#""nodes_answering":4"#).then_some(())
    });

    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let expiry = |kind| site.metric("certificate_expiry_timestamp_seconds", kind, login);
    let days_left = ["node", "authority"].map(|kind| ((expiry(kind) - now) / 86_400.0).round());
    assert_eq!(days_left, [10.0, 20.0 * 365.0]);
}

#[test]
fn listing_unclaimed_jobs_needs_a_login() {
    let site = Site::found(4);
    let words = "unclaimed --config cluster.toml --user viewer";
    let login = format!("{words} --password {}", site.passwords["viewer"]);
    for words in [login.clone(), format!("{login} --cacert certs/ca.pem")] {
        let listing = eventually("a listing", || site.run(&words).ok());
        assert_eq!(listing, "No job is unclaimed.\n");
    }
    assert!(site.run(words).unwrap_err().contains("a-0: NOAUTH"));
    assert!(site.run(&format!("{words} --password guess")).unwrap_err().contains("WRONGPASS"));
}

#[test]
fn a_reload_changes_users_and_keeps_the_old_settings_if_it_is_wrong() {
    let mut site = Site::found(1);
    let (mut app, mut viewer) = (site.connect(2, Some("app")), site.connect(2, Some("viewer")));

    site.edit(|file| file.replace("shards = [0]", "shards = [0, 1]"));
    site.reload("a-0", "not reloaded: its nodes or shards differ");

    let mut hasher = site.command("hash-password");
    let mut hasher = hasher.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    hasher.stdin.take().unwrap().write_all(b"a-fresh-password\n").unwrap();
    let hash = String::from_utf8(hasher.wait_with_output().unwrap().stdout).unwrap();
    let user = format!("[[user]]\nname = 'new'\nrole = 'admin'\npassword_hash = '{}'", hash.trim());
    site.edit(|file| file.replace("[0, 1]", "[0]").replace("\"viewer\"", "\"other\"") + &user);
    site.reload("a-0", "reloaded addresses");

    site.passwords.insert("new".into(), "a-fresh-password".into());
    set(&mut site.connect(2, Some("new")), "k");
    set(&mut app, "k");
    assert!(viewer.call(&["PING"]).is_err());
}

#[test]
fn a_refused_reload_is_critical_until_one_succeeds() {
    let mut site = Site::found(1);
    set(&mut site.connect(2, Some("app")), "k");
    let sound = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("sound.toml"), &sound).unwrap();
    let status = |site: &Site, file| {
        site.run(&format!("status --config {file} --json")).unwrap_or_else(|it| it)
    };
    let is_flagged = |site: &Site| {
        site.metric("reload_refused", "a", "") == 1.0
            && status(site, "sound.toml").contains("reload-refused")
    };

    site.edit(|file| {
        file + "[[user]]\nname = 'new'\nrole = 'admin'\npassword_hash = '$argon2id$v=19'"
    });
    assert!(status(&site, "cluster.toml").contains("the password_hash of new is damaged"));
    site.reload("a-0", "not reloaded: the password_hash of new is damaged");
    eventually("the finding", || is_flagged(&site).then_some(()));
    site.edit(|_| sound);
    site.reload("a-0", "reloaded addresses");
    eventually("its end", || (site.metric("reload_refused", "a", "") == 0.0).then_some(()));
    site.kill("a-0");
}

#[test]
fn a_certificate_that_peers_would_refuse_is_refused_at_a_reload_and_at_a_start() {
    let mut site = Site::found(2);
    set(&mut site.connect(2, Some("app")), "k");
    site.run("init --dir spare --region a=127.0.0.2").unwrap();
    let [old, new] = ["certs/ca.pem", "spare/certs/ca.pem"]
        .map(|file| fs::read_to_string(site.path(file)).unwrap());
    fs::copy(site.path("cluster.toml"), site.path("spare/cluster.toml")).unwrap();
    site.run("certify --config spare/cluster.toml --name a-0").unwrap();
    for file in ["certs/a-0.pem", "certs/a-0.key"] {
        fs::copy(site.path(&format!("spare/{file}")), site.path(file)).unwrap();
    }
    site.reload("a-0", "not reloaded: the other nodes would refuse");
    site.start("second", "cluster.toml", "a-0");
    assert_ne!(site.exit_code("second"), Some(0));
    assert!(site.log("second").contains("the other nodes would refuse"));

    fs::write(site.path("certs/ca.pem"), old + &new).unwrap();
    site.reload("a-0", "not reloaded: the other nodes may not know");
}

#[test]
fn status_names_the_nodes_that_keep_a_removed_user() {
    let site = Site::found(2);
    (2..=3).for_each(|host| set(&mut site.connect(host, Some("app")), "k"));
    let await_flagged = |wanted: serde_json::Value| {
        eventually("the finding", || {
            let (Ok(text) | Err(text)) = site.run("status --config cluster.toml --json");
            let status: serde_json::Value = serde_json::from_str(&text).unwrap();
            let mut findings = status["findings"].as_array().unwrap().iter();
            let nodes = findings.find(|it| it["kind"] == "other-users").map(|it| &it["nodes"]);
            (status["nodes_answering"] == 2 && nodes.cloned().unwrap_or_default() == wanted)
                .then_some(())
        });
    };
    await_flagged(serde_json::Value::Null);
    site.edit(|file| file.replace("name = \"app\"", "name = \"another\""));
    await_flagged(["a-0", "b-0"].into());
    site.reload("a-0", "reloaded addresses");
    await_flagged(["b-0"].into());
    site.reload("b-0", "reloaded addresses");
    await_flagged(serde_json::Value::Null);
}

/// Both nodes read one folder, but each has only what was there at its last reload.
#[test]
fn a_reload_is_refused_while_a_peer_lacks_the_new_authority_or_needs_the_old() {
    let mut site = Site::found(2);
    (2..=3).for_each(|host| set(&mut site.connect(host, Some("app")), "k"));
    site.run("init --dir spare --region a=127.0.0.2").unwrap();
    let authorities = site.path("certs/ca.pem");
    let [old, new] = [&authorities, &site.path("spare/certs/ca.pem")]
        .map(|file| fs::read_to_string(file).unwrap());
    let (both, refused) = (old + &new, "not reloaded: b-0 and this node would refuse each other");
    fs::write(&authorities, &both).unwrap();
    site.reload("a-0", "reloaded addresses");
    fs::copy(site.path("spare/certs/ca.key"), site.path("certs/ca.key")).unwrap();
    site.run("certify --config cluster.toml --name a-0").unwrap();
    site.reload("a-0", refused);
    site.reload("b-0", "reloaded addresses");
    site.reload("a-0", "reloaded addresses");

    fs::write(&authorities, &new).unwrap();
    site.reload("a-0", refused);
    site.kill("b-0");
    site.reload("a-0", "not reloaded: ca.pem drops an authority, and b-0 cannot be asked");
    site.run("certify --config cluster.toml --name b-0").unwrap();
    site.start("b-0", "cluster.toml", "b-0");
    set(&mut site.connect(3, Some("app")), "k");
    site.reload("a-0", "reloaded addresses");
}

/// The old authority is dropped too early, in a rolling restart.
#[test]
fn a_start_is_refused_if_its_changed_certificates_would_cut_it_off() {
    let mut site = Site::found(4);
    (2..=5).for_each(|host| set(&mut site.connect(host, Some("app")), "k"));
    site.run("init --dir spare --region a=127.0.0.2").unwrap();
    let authorities = site.path("certs/ca.pem");
    let [old, new] = [&authorities, &site.path("spare/certs/ca.pem")]
        .map(|file| fs::read_to_string(file).unwrap());
    fs::write(&authorities, old + &new).unwrap();
    ["a-0", "b-0", "c-0", "d-0"].iter().for_each(|it| site.reload(it, "reloaded addresses"));
    fs::copy(site.path("spare/certs/ca.key"), site.path("certs/ca.key")).unwrap();
    for name in ["a-0", "b-0", "c-0"] {
        site.run(&format!("certify --config cluster.toml --name {name}")).unwrap();
    }
    site.reload("b-0", "reloaded addresses");

    let both = fs::read_to_string(&authorities).unwrap();
    fs::write(&authorities, &new).unwrap();
    site.kill("a-0");
    for _ in 0..2 {
        site.start("a-0", "cluster.toml", "a-0");
        assert_eq!(site.exit_code("a-0"), Some(1));
        assert!(site.log("a-0").contains("this node and c-0, d-0 refuse each other"));
    }

    // One node that keeps the old authority, as if its key had leaked, is shut out.
    fs::write(&authorities, both).unwrap();
    site.reload("c-0", "reloaded addresses");
    fs::write(&authorities, &new).unwrap();
    site.start("a-0", "cluster.toml", "a-0");
    set(&mut site.connect(2, Some("app")), "k");
    assert!(site.log("a-0").contains("this node and d-0 refuse each other"));
}

#[test]
fn only_its_owner_can_read_a_file_with_password_hashes() {
    let site = Site::init(1);
    assert_eq!(fs::metadata(site.path("cluster.toml")).unwrap().mode() & 0o077, 0);
}

/// The kernel shows the limit as the size of the segments that the dialler may send.
#[test]
fn the_ports_that_other_regions_dial_keep_to_small_segments() {
    let mut site = Site::init(1);
    site.edit(|file| {
        let open = |file: String, port| {
            file.replace(&format!("127.0.0.2:{port}"), &format!("0.0.0.0:{port}"))
        };
        [site.port + 1, site.port + 2].into_iter().fold(file, open)
    });
    site = site.form_and_start(1);
    set(&mut site.connect(2, Some("app")), "k");
    for port in [site.port + 1, site.port + 2] {
        let socket = TcpStream::connect(("127.0.0.2", port)).unwrap();
        assert!(socket2::SockRef::from(&socket).tcp_mss().unwrap() <= 1220, "{port}");
    }
}

#[test]
fn a_changed_password_ends_its_users_connections_and_no_others() {
    let mut site = Site::found(1);
    let users = cluster::Config::load(&site.path("cluster.toml")).unwrap().users;
    let hash_of = |name| &users.iter().find(|user| user.name == name).unwrap().password_hashes[0];
    let [mut idle, mut blocked] = [(); 2].map(|()| site.connect(2, Some("app")));
    let mut admin = site.connect(2, Some("admin"));
    set(&mut idle, "k");
    blocked.queue(&["BLPOP", "q", "0"]);
    blocked.flush().unwrap();

    site.edit(|file| file.replace(hash_of("app"), hash_of("viewer")));
    site.reload("a-0", "reloaded addresses");
    assert!(idle.call(&["PING"]).is_err());
    assert_eq!(call(&mut admin, "RPUSH q job"), Reply::Integer(1));
    assert!(blocked.receive().is_err());

    let old = format!("AUTH app {}", site.passwords["app"]);
    assert_error(call(&mut site.connect(2, None), &old), "WRONGPASS");
    site.passwords.insert("app".into(), site.passwords["viewer"].clone());
    set(&mut site.connect(2, Some("app")), "k");
}

#[test]
fn a_reload_confines_a_user_to_its_keys_and_channels() {
    let site = Site::found(1);
    let [mut subscriber, mut admin] = ["app", "admin"].map(|user| site.connect(2, Some(user)));
    ["mine", "other"].into_iter().for_each(|key| set(&mut admin, key));
    call(&mut subscriber, "SUBSCRIBE other");

    let confined =
        "name = \"app\"\nkeys = ['mi*']\nchannels = ['mi*']\ndatabases = [0, 2]\nscripts = true";
    site.edit(|file| file.replace("name = \"app\"", confined));
    site.reload("a-0", "reloaded addresses");
    assert!(subscriber.receive().is_err());

    let (mut app, mine) = (site.connect(2, Some("app")), Reply::Array(vec![Reply::bulk("mine")]));
    set(&mut app, "mine");
    assert_error(call(&mut app, "GET other"), "NOPERM");
    assert_eq!(call(&mut app, "KEYS *"), mine);
    assert_eq!(call(&mut app, "SCAN 0"), Reply::Array(vec![Reply::bulk("0"), mine.clone()]));
    for refused in ["call('get','other')", "call('publish','other','m')", "call('randomkey')"] {
        let reply = format!("{:?}", call(&mut app, &format!("EVAL redis.{refused} 0")));
        assert!(reply.contains("NOPERM"), "{reply}");
    }
    let escape = "EVAL return(redis.call('del','other')) 0";
    assert_error(call(&mut app, &format!("WB.ONCE id {escape}")), "NOPERM");
    call(&mut app, "MULTI");
    call(&mut app, escape);
    assert!(format!("{:?}", call(&mut app, "EXEC")).contains("NOPERM"));
    assert_eq!(call(&mut admin, "EXISTS other"), Reply::Integer(1));
    assert_eq!(
        call(&mut app, "EVAL return(redis.call('publish','mine','m')) 0"),
        Reply::Integer(0)
    );
    assert_eq!(call(&mut app, "EVAL return(redis.call('keys','*')) 0"), mine);
    assert_eq!(call(&mut app, "EVAL_RO return(redis.call('keys','*')) 0"), mine);
    assert_error(call(&mut app, "SELECT 1"), "NOPERM");
    assert_eq!(call(&mut app, "SELECT 2"), Reply::OK);
    set(&mut app, "mine");
    assert_eq!(call(&mut app, "KEYS *"), mine);
    let mut viewer = site.connect(2, Some("viewer"));
    assert_error(call(&mut viewer, "EVAL_RO return(1) 0"), "NOPERM");
    call(&mut viewer, "SUBSCRIBE other mine");
    eventually("the census", || (call(&mut app, "PUBSUB CHANNELS") == mine).then_some(()));
    let Reply::Array(users) = call(&mut admin, "ACL LIST") else { panic!("no list") };
    assert!(
        users.contains(&Reply::bulk("user app on ~mi* &mi* db=0,2 +@all -@admin")),
        "{users:?}"
    );
}

#[test]
fn a_confined_users_listings_do_not_depend_on_forbidden_names() {
    let site = Site::found(1);
    let mut admin = site.connect(2, Some("admin"));
    (0..50).for_each(|it| set(&mut admin, &format!("mine{it}")));
    site.edit(|file| {
        file.replace("name = \"app\"", "name = \"app\"\nkeys = ['mi*']\nscripts = true")
    });
    site.reload("a-0", "reloaded addresses");
    let mut app = site.connect(2, Some("app"));
    // The class fits nothing and is slow to try. Only a name that begins with `secret` comes so far.
    let guess = format!("secret*[{}]", "\u{1}".repeat(3_000_000));
    let mut lines = vec!["SCAN 0 COUNT 3".to_owned(), "PUBSUB CHANNELS".to_owned()];
    lines.extend(
        ["SCAN 0 COUNT 999 MATCH", "KEYS", "PUBSUB CHANNELS"].map(|it| format!("{it} {guess}")),
    );
    let scripted = lines.iter().map(|it| format!("EVAL return(redis.call(unpack(ARGV))) 0 {it}"));
    let lines = Vec::from_iter(scripted.chain(lines.clone()));
    let mut look = || Vec::from_iter(lines.iter().map(|it| call(&mut app, it)));
    let before = look();

    let secrets = Vec::from_iter((0..50).map(|it| format!("secret{it}-{}", "x".repeat(200))));
    secrets.iter().for_each(|key| set(&mut admin, key));
    let channel = format!("__keyspace@0__:{}", secrets[0]);
    let mut subscriber = site.connect(2, Some("admin"));
    call(&mut subscriber, &format!("SUBSCRIBE {channel}"));
    let listed = Reply::Array(vec![Reply::bulk(&channel)]);
    eventually("the census", || (call(&mut admin, "PUBSUB CHANNELS") == listed).then_some(()));
    for ((line, before), after) in lines.iter().zip(before).zip(look()) {
        assert_eq!(before, after, "{line:.70}");
    }
    // These would count the subscribers of a forbidden key.
    for line in [format!("PUBSUB NUMSUB {channel}"), format!("PUBLISH {channel} set")] {
        assert_error(call(&mut app, &line), "NOPERM");
        assert_error(call(&mut app, &format!("EVAL redis.call(unpack(ARGV)) 0 {line}")), "NOPERM");
    }
    // Another's script may have put anything in its error's code.
    call(&mut admin, "EVAL return({err=ARGV[1]..'\\32x'}) 0 secret");
    assert!(format!("{:?}", call(&mut admin, "INFO errorstats")).contains("secret"));
    assert!(!format!("{:?}", call(&mut app, "INFO everything")).contains("secret"));
}

/// Behind a balancer, the guesser's address is everyone's.
#[test]
fn a_guesser_does_not_lock_out_a_first_login_from_its_own_address() {
    let site = Site::found(1);
    let mut guessers = Vec::from_iter((0..20).map(|_| site.connect(2, None)));
    let mut honest = site.connect(2, None);
    for (index, guesser) in guessers.iter_mut().enumerate() {
        (0..500).for_each(|guess| {
            guesser.queue(&["AUTH", "app", &format!("a-long-enough-guess-{index}-{guess}")])
        });
        guesser.flush().unwrap();
    }
    assert!(matches!(guessers[19].receive(), Ok(Reply::Error(_)) | Err(_)));
    // A stranger is closed after 10 s, which a busy machine may need for the hashes. It is never refused.
    let reply = eventually("a verdict", || {
        let reply = honest.call(&["AUTH", "app", &site.passwords["app"]]);
        reply.inspect_err(|_| honest = site.connect(2, None)).ok()
    });
    assert_eq!(reply, Reply::OK);
}

#[test]
fn the_authority_is_changed_and_certificates_keep_the_balancers_name() {
    let site = Site::found(1);
    site.run("init --dir spare --region a=127.0.0.2").unwrap();
    let read = |file| fs::read_to_string(site.path(file)).unwrap();
    let certify = || site.run("certify --config cluster.toml --name a-0");

    fs::copy(site.path("spare/certs/ca.key"), site.path("certs/ca.key")).unwrap();
    assert!(certify().unwrap_err().contains("belongs to no certificate"));

    let both = read("certs/ca.pem") + &read("spare/certs/ca.pem");
    fs::write(site.path("certs/ca.pem"), both).unwrap();
    set(&mut site.connect(2, Some("app")), "k");
    site.edit(|file| file.replace("[\"balancer\"]", "[\"balancer\", \"another\"]"));
    certify().unwrap();
    site.reload("a-0", "reloaded addresses");

    let login = Login {
        user: Some("app".into()),
        password: Some(site.passwords["app"].clone()),
        cacert: Some(Authority::load(&site.path("spare/certs/ca.pem")).unwrap()),
        tls_name: Some("balancer".try_into().unwrap()),
    };
    let mut client = Client::connect_as(site.address(2), &login).unwrap();
    assert_eq!(call(&mut client, "GET k"), Reply::bulk("1"));
}

#[test]
fn quic_takes_a_certificate_only_once_its_authority_is_trusted() {
    let mut site = Site::init(2);
    site.run("init --dir spare --region a=127.0.0.2").unwrap();
    let read = |file| fs::read_to_string(site.path(file)).unwrap();
    let both = read("certs/ca.pem") + &read("spare/certs/ca.pem");
    let stranger = read("cluster.toml").replace("\"certs\"", "\"spare/certs\"");
    fs::write(site.path("stranger.toml"), stranger).unwrap();
    fs::write(site.path("spare/certs/ca.pem"), &both).unwrap();
    site.run("certify --config stranger.toml --name b-0").unwrap();
    for (name, file) in [("a-0", "cluster.toml"), ("b-0", "stranger.toml")] {
        site.run(&format!("form --config {file} --name {name}")).unwrap();
        site.start(name, file, name);
    }
    eventually("a refusal", || site.log("a-0").contains("invalid peer certificate").then_some(()));
    eventually("metrics", || site.get("/metrics", "").1.contains("peer_on_quic{").then_some(()));
    assert_eq!(site.metric("peer_packets_total", "b-0", ""), 0.0);

    fs::write(site.path("certs/ca.pem"), both).unwrap();
    site.reload("a-0", "reloaded addresses");
    eventually("QUIC", || (site.metric("peer_on_quic", "b-0", "") == 1.0).then_some(()));
}

#[test]
fn a_machine_is_replaced_without_a_restart_of_the_others_and_the_old_one_retires() {
    replace_a_running_machine(Site::found(4));
}

/// Whoever starts last dials, and a node prefers the links that it dialled to a higher one.
#[test]
fn a_machine_is_replaced_while_the_others_hold_links_that_they_dialled_to_it() {
    let mut site = Site::init(4);
    for name in ["d-0", "c-0", "b-0", "a-0"] {
        site.run(&format!("form --config cluster.toml --name {name}")).unwrap();
        site.start(name, "cluster.toml", name);
        eventually("a listener", || site.log(name).contains("listening").then_some(()));
    }
    replace_a_running_machine(site);
}

fn replace_a_running_machine(mut site: Site) {
    let mut client = site.connect(2, Some("app"));
    set(&mut site.connect(5, Some("app")), "before");

    fs::copy(site.path("cluster.toml"), site.path("old.toml")).unwrap();
    site.edit(|file| {
        file.replace("127.0.0.5", "127.0.0.6").replace("data/d-0", "data/new") + "generation = 1\n"
    });
    site.run("certify --config cluster.toml --name d-0").unwrap();
    ["a-0", "b-0", "c-0"].iter().for_each(|name| site.reload(name, "reloaded addresses"));
    site.start("new", "cluster.toml", "d-0");
    assert_eq!(site.exit_code("d-0"), Some(3));
    assert!(site.log("d-0").contains("has retired"));
    assert_eq!(call(&mut site.connect(6, Some("app")), "GET before"), Reply::bulk("1"));

    // A reboot must not let the old machine take its place back.
    site.start("rebooted", "old.toml", "d-0");
    assert_eq!(site.exit_code("rebooted"), Some(3));

    eventually("its start", || site.log("new").contains("started as boot").then_some(()));
    // Now no write commits without the new machine's vote.
    site.signal("b-0", rustix::process::Signal::TERM);
    assert_eq!(site.exit_code("b-0"), Some(0));
    set(&mut client, "after");
}

#[test]
fn a_wrong_generation_in_one_nodes_file_retires_no_other_node() {
    let mut site = Site::found(4);
    set(&mut site.connect(2, Some("app")), "before");
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let wrong = ["a-0", "b-0", "c-0"].iter().fold(file, |file, name| {
        let line = format!("name = \"{name}\"\n");
        file.replace(&line, &format!("{line}generation = 1\n"))
    });
    fs::write(site.path("wrong.toml"), wrong).unwrap();
    site.signal("d-0", rustix::process::Signal::KILL);
    site.exit_code("d-0");
    site.start("d-0", "wrong.toml", "d-0");
    // Restarted nodes must dial, and are refused.
    for name in ["a-0", "b-0", "c-0"] {
        site.signal(name, rustix::process::Signal::KILL);
        site.exit_code(name);
        site.start(name, "cluster.toml", name);
        eventually("a refusal", || site.log(name).contains("a later `generation`").then_some(()));
    }
    for host in 2..=4 {
        set(&mut site.connect(host, Some("app")), "after");
    }
}

#[test]
fn a_retirement_is_undone_by_a_higher_generation() {
    let mut site = Site::found(4);
    set(&mut site.connect(5, Some("app")), "before");
    // Someone starts a second d-0 by mistake, with a file of its own.
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let stray = file.replace("127.0.0.5", "127.0.0.6").replace("data/d-0", "data/stray");
    fs::write(site.path("stray.toml"), stray).unwrap();
    site.start("stray", "stray.toml", "d-0");
    assert_eq!(site.exit_code("d-0"), Some(3));
    site.signal("stray", rustix::process::Signal::KILL);
    site.exit_code("stray");

    site.edit(|file| file + "generation = 1\n");
    ["a-0", "b-0", "c-0"].iter().for_each(|name| site.reload(name, "reloaded addresses"));
    site.start("d-0", "cluster.toml", "d-0");
    assert_eq!(call(&mut site.connect(5, Some("app")), "GET before"), Reply::bulk("1"));
    eventually("its start", || site.log("d-0").contains("started as boot").then_some(()));
    // Now no write commits without its vote.
    site.signal("b-0", rustix::process::Signal::KILL);
    set(&mut site.connect(5, Some("app")), "after");
}

#[test]
fn a_new_machine_says_which_peer_it_waits_for_and_an_operator_can_end_the_wait() {
    let mut site = Site::found(4);
    (2..=5).for_each(|host| set(&mut site.connect(host, Some("app")), "before"));
    let kill = |site: &mut Site, name: &str| {
        site.signal(name, rustix::process::Signal::KILL);
        site.exit_code(name);
    };
    kill(&mut site, "c-0");
    kill(&mut site, "d-0");
    site.edit(|file| file.replace("data/d-0", "data/new") + "generation = 1\n");
    site.start("new", "cluster.toml", "d-0");
    eventually("the log's notice", || site.log("new").contains("waits for c-0").then_some(()));
    eventually("the finding", || {
        let (Ok(status) | Err(status)) = site.run("status --config cluster.toml");
        (status.contains("waits for c-0") && status.contains("--region c ")).then_some(())
    });

    kill(&mut site, "new");
    let take_over = "take-over --config cluster.toml --name d-0";
    assert!(site.run(take_over).unwrap_err().contains("add --accept-risk"));
    // The word can be given before the machine's first start.
    fs::remove_dir_all(site.path("data/new")).unwrap();
    site.run(&format!("{take_over} --accept-risk")).unwrap();
    site.start("new", "cluster.toml", "d-0");
    set(&mut site.connect(5, Some("app")), "after");
    assert_eq!(call(&mut site.connect(5, Some("app")), "GET before"), Reply::bulk("1"));
}

#[test]
fn with_one_of_three_regions_down_a_node_restarts_only_on_a_trusted_disk() {
    let mut site = Site::found(3);
    (2..=4).for_each(|host| set(&mut site.connect(host, Some("app")), "before"));
    let kill = |site: &mut Site, name: &str| {
        site.signal(name, rustix::process::Signal::KILL);
        site.exit_code(name);
    };
    let assert_writes_stop = |site: &mut Site| {
        site.start("b-0", "cluster.toml", "b-0");
        let mut client = site.connect(3, Some("app"));
        assert!((0..2).all(|_| client.call(&["SET", "refused", "1"]).unwrap().is_error()));
        assert!(!site.log("b-0").contains("started as boot"));
    };
    kill(&mut site, "c-0");
    kill(&mut site, "b-0");
    let trust = "trust-disk --config cluster.toml --name b-0";
    assert!(site.run(trust).unwrap_err().contains("are lost although they were acknowledged"));
    assert_writes_stop(&mut site);

    kill(&mut site, "b-0");
    site.run(&format!("{trust} --accept-risk")).unwrap();
    let (folder, copy) = (site.path("data/b-0"), site.path("data/copy"));
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .args([&folder, &copy])
            .status()
            .unwrap()
            .success()
    );
    site.start("b-0", "cluster.toml", "b-0");
    set(&mut site.connect(3, Some("app")), "after");
    assert_eq!(call(&mut site.connect(3, Some("app")), "GET before"), Reply::bulk("1"));

    // The operator's word was for one start, does not come back with a copy, and cannot be given for an empty disk.
    kill(&mut site, "b-0");
    assert_writes_stop(&mut site);
    kill(&mut site, "b-0");
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, &folder).unwrap();
    assert_writes_stop(&mut site);
    assert!(site.log("b-0").contains("the folder has been copied"));
    kill(&mut site, "b-0");
    fs::remove_dir_all(folder).unwrap();
    assert!(site.run(&format!("{trust} --accept-risk")).unwrap_err().contains("is empty"));
}

/// `/ready` says yes while the node's replica is catching up, so it cannot stand for `/can-stop`.
#[test]
fn the_chart_lets_no_drain_go_by_readiness_alone() {
    let chart = include_str!("../../../deploy/helm/templates/nodes.yaml");
    assert!(chart.contains("\n  maxUnavailable: 0\n") && !chart.contains("AlwaysAllow"));
}

#[test]
fn the_charts_pause_before_a_stop_leaves_a_node_its_75_seconds() {
    let chart = include_str!("../../../deploy/helm/templates/nodes.yaml");
    let number_after = |words: &str| -> u32 {
        let rest = chart.split_once(words).expect(words).1;
        rest[..rest.find(|it: char| !it.is_ascii_digit()).unwrap()].parse().unwrap()
    };
    let pause = number_after(r#"preStop: { exec: { command: [sleep, ""#);
    assert!(pause > 0 && number_after("terminationGracePeriodSeconds: ") >= pause + 75);
}

/// `scripts/check-deploy` renders the chart, and grows and restores a cluster in this way.
#[test]
fn the_chart_holds_a_node_until_it_is_released() {
    let chart = include_str!("../../../deploy/helm/templates/nodes.yaml");
    assert!(
        chart.contains(r#"$.Files.Get "hold.sh" | toJson }}, hold, /etc/waybill-held/$(NODE)]"#)
    );
    let folder = TempDir::new().unwrap();
    // In place of a sleep, each turn of the loop is counted, and the third releases the node.
    let sleep = r#"sleep() { turns=x$turns; echo turn; [ $turns != xxx ] || rm eu-0; };"#;
    let script = format!("{sleep}\n{}", include_str!("../../../deploy/helm/hold.sh"));
    File::create(folder.path().join("eu-0")).unwrap();
    for (node, turns) in [("eu-1", 0), ("eu-0", 3)] {
        let mut hold = Command::new("sh");
        let output =
            hold.args(["-c", &script, "hold", node]).current_dir(&folder).output().unwrap();
        assert!(output.status.success());
        assert_eq!(String::from_utf8(output.stdout).unwrap().matches("turn\n").count(), turns);
    }
}

/// Every node of such a region fails `/ready`, and new connections could then not wait under a hold.
#[test]
fn the_shipped_balancers_keep_a_region_that_is_cut_off() {
    assert!(include_str!("../../../deploy/haproxy.cfg").contains("httpchk GET /ready/reads\n"));
    assert!(
        include_str!("../../../deploy/helm/values.yaml").contains("\nreadiness: /ready/reads\n")
    );
}
