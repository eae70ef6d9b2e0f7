//! A node beside one of a later release, which the test plays.

use std::io::{Read, Write};
use std::net::TcpStream;

use cluster::{Config, NodeId, ShardId};
use node::net::frame::{self, Decoder, FRAME_BYTES_MAX};
use node::net::hello::{Channel, Hello, Identity, Kind};
use prost::Message;
use prost::encoding::uint32;
use wire::{Request, Response};

use crate::common::{TestCluster, eventually};

#[test]
fn a_link_outlasts_a_later_version_and_an_unknown_request() {
    let cluster = TestCluster::start(1);
    let config = Config::load(&cluster.config_path()).unwrap();
    let channel = Channel { kind: Kind::Gateway, shard: ShardId(0), node: NodeId(0) };
    cluster.stop(&config.nodes[NodeId(1)].name).unwrap();
    let mut link = TcpStream::connect(config.nodes[channel.node].peer.as_str()).unwrap();
    let hello = Identity::new(config, NodeId(1)).unwrap().hello(channel);
    let hello = Hello { version: hello.version + 1, earlier_versions: 1, ..hello };

    let mut frames = Vec::new();
    frame::encode(&mut frames, |body| body.extend(hello.encode_to_vec()));
    frame::encode(&mut frames, |body| uint32::encode(9999, &1, body));
    frame::encode(&mut frames, |body| Request::Ping(()).encode(body));
    link.write_all(&frames).unwrap();

    let (mut decoder, mut buffer) = (Decoder::default(), [0; 4096]);
    eventually("the answer to the ping", || {
        let length = link.read(&mut buffer).unwrap();
        assert!(length > 0, "the node has closed the link");
        let input = &mut &buffer[..length];
        let mut frames = std::iter::from_fn(|| decoder.next(input, FRAME_BYTES_MAX).unwrap());
        frames.find(|it| matches!(Response::decode(it.clone()), Ok(Response::Pong(_))))
    });
}
