//! Looks at a cluster as an operator does.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use super::{TestCluster, WAYBILL, eventually};

pub fn status(cluster: &TestCluster, words: &[&str]) -> (i32, String) {
    let mut command = Command::new(WAYBILL);
    let output = command.args(["status", "--dir"]).arg(cluster.dir()).args(words).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

/// Waits until the screen has this exit code and all these phrases.
pub fn await_status(cluster: &TestCluster, code: i32, phrases: &[&str]) {
    let mut last = (0, String::new());
    eventually(&format!("exit code {code} and {phrases:?}"), || {
        let now = status(cluster, &[]);
        if now != last {
            println!("{}", now.1);
        }
        last = now;
        (last.0 == code && phrases.iter().all(|phrase| last.1.contains(phrase))).then_some(())
    });
}

pub fn request(cluster: &TestCluster, node: &str, request: &[u8]) -> (u16, String) {
    let mut stream = TcpStream::connect(cluster.http_addr(node).unwrap()).unwrap();
    let mut response = Vec::new();
    // A node that refuses a request may hang up before all of it is sent.
    let _ = stream.write_all(request);
    let _ = stream.read_to_end(&mut response);
    let response = String::from_utf8_lossy(&response);
    let (head, body) = response.split_once("\r\n\r\n").unwrap_or(("HTTP/1.1 000", ""));
    (head[9..12].parse().unwrap(), body.into())
}

pub fn get(cluster: &TestCluster, node: &str, path: &str) -> (u16, String) {
    request(cluster, node, format!("GET {path} HTTP/1.1\r\nhost: test\r\n\r\n").as_bytes())
}

/// The value of the series with this name whose labels end so.
pub fn metric(metrics: &str, name: &str, labels: &str) -> f64 {
    let (start, end) = (format!("waybill_{name}{{"), format!("{labels}}} "));
    let mut lines = metrics.lines().filter(|line| line.starts_with(&start));
    let value = lines.find_map(|line| Some(line.split_once(&end)?.1));
    value.unwrap_or_else(|| panic!("no {name} with {labels} in\n{metrics}")).parse().unwrap()
}

/// The live page of a node in eu, as a browser has drawn it.
pub fn draw_page(cluster: &TestCluster) -> String {
    let profile = tempfile::tempdir().unwrap();
    let is_installed = |name: &&str| Command::new(name).arg("--version").output().is_ok();
    let browser = ["chromium", "google-chrome"].into_iter().find(is_installed);
    let output = Command::new(browser.expect("this test needs chromium; scripts/test installs it"))
        .args(["--headless", "--no-sandbox", "--disable-background-networking", "--dump-dom"])
        .args([
            "--virtual-time-budget=2500",
            &format!("--user-data-dir={}", profile.path().display()),
        ])
        .arg(format!("http://{}", cluster.http_addr("eu").unwrap()))
        .output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}
