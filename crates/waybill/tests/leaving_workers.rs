//! A worker ends its input while its pop commits. A proxy or a TLS library then takes the reply for it, and sends no reset.

use std::io::{Read, Write};

use client::{Authority, Login, Transport};
use resp::Reply;

use crate::common::{TestCluster, call, eventually};

#[test]
fn a_job_that_follows_the_end_of_input_is_listed_unless_that_ends_with_quit() {
    for tls in [false, true] {
        let cluster = TestCluster::start_with(1, |options| options.tls = tls);
        let cacert = tls.then(|| Authority::load(&cluster.authority_path()).unwrap());
        let login = Login { cacert, ..Login::default() };
        let mut operator = cluster.client("ap");
        call(&mut operator, "WB.HOLD 60000");
        let requests = [
            ("plain", "LPOP plain\r\n"),
            ("once", "WB.ONCE id LPOP once\r\n"),
            ("multi", "MULTI\r\nLPOP multi\r\nEXEC\r\n"),
            ("script", "EVAL \"return redis.call('lpop', KEYS[1])\" 1 script\r\n"),
            ("quit", "LPOP quit\r\nQUIT\r\n"),
        ];
        for (key, request) in requests {
            assert_eq!(call(&mut operator, &format!("RPUSH {key} job")), Reply::Integer(1));
            // The end of input ends any hold, so a busy machine may refuse the pop, or fail to confirm it in time.
            eventually("a pop that is answered with its job", || {
                let address = cluster.addr("eu").unwrap();
                let mut worker = Transport::new(cluster.socket("eu"), address, &login).unwrap();
                worker.write_all(b"PING\r\n").unwrap();
                worker.read_exact(&mut [0; 7]).unwrap();
                // So the end is there before the node can answer.
                cluster.pause("eu").unwrap();
                worker.write_all(request.as_bytes()).unwrap();
                worker.end_output().unwrap();
                cluster.resume("eu").unwrap();
                let mut replies = String::new();
                worker.read_to_string(&mut replies).unwrap();
                replies.contains("\r\njob\r\n").then_some(())
            });
        }
        // A node that stops has settled the fate of each of its pops.
        cluster.stop("eu").unwrap();
        for (key, _) in requests {
            let entries = call(&mut operator, &format!("WB.UNCLAIMED {key}"));
            let is_listed = format!("{entries:?}").contains("in-doubt");
            assert_eq!(is_listed, key != "quit", "{key}, with TLS: {tls}: {entries:?}");
            assert_eq!(call(&mut operator, &format!("LLEN {key}")), Reply::Integer(0));
        }
    }
}
