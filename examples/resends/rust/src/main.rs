//! A producer on the cluster client of redis-rs. ../../README.md describes its input and output.

use std::error::Error;
use std::time::Duration;

use redis::cluster::ClusterClient;
use redis::{AsyncTypedCommands, RedisResult};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

fn connect(nodes: impl Iterator<Item = String>) -> RedisResult<ClusterClient> {
    ClusterClient::builder(nodes.map(|it| format!("redis://{it}")))
        .retries(0)
        .response_timeout(Duration::from_secs(5))
        .build()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let connection = connect(std::env::args().skip(1))?.get_async_connection().await?;
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let (list, job) = line.split_once(' ').ok_or("a line has a list and a job")?;
        let (mut connection, list, job) = (connection.clone(), list.to_owned(), job.to_owned());
        tokio::spawn(async move {
            let is_queued = connection.rpush(list, &job).await.is_ok();
            println!("{job} {}", if is_queued { "queued" } else { "error" });
        });
    }
    Ok(())
}
