//! What a stranger can send to the UDP port, and what a peer can send inside a connection.

#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use transport::{Credentials, Endpoint, Inbound, Peer, Role};

libfuzzer_sys::fuzz_target!(|inputs: Vec<(u8, u16, &[u8])>| {
    let address = SocketAddr::from(([10, 0, 0, 1], 7000));
    let mut endpoint = Endpoint::new(Credentials::throwaway(), [0; 32]);
    endpoint.open(Duration::ZERO, 0, Peer { name: "a".into(), role: Role::Acceptor });
    endpoint.open(Duration::ZERO, 1, Peer { name: "b".into(), role: Role::Dialler(address) });
    let mut inbound = Inbound::default();
    for (index, (kind, number, bytes)) in inputs.into_iter().enumerate() {
        let now = Duration::from_millis(10 * index as u64);
        match kind % 4 {
            0 => endpoint.handle_datagrams(now, address, None, bytes.into(), number.into()),
            1 => _ = endpoint.handle_frame(now, (number % 2).into(), Bytes::copy_from_slice(bytes)),
            2 => _ = inbound.handle_stream(number.into(), bytes),
            _ => _ = inbound.handle_datagram(Bytes::copy_from_slice(bytes)),
        }
        endpoint.advance(now);
        while let Ok(Some(_)) = inbound.poll_record() {}
    }
});
