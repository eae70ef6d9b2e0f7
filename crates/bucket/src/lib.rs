//! Whole objects in a folder or an S3 store, through blocking calls.
//!
//! It uses no conditional or multipart request, since stores differ most in those. A ranged one only resumes a download
//! that has broken off.

mod folder;
mod keys;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use cluster::{Endpoint, StoreCredentials, StoreUrl};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, ClientOptions, Error, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use keys::Keys;

/// How long a request is repeated while the store says that it is overloaded.
pub const THROTTLING_PATIENCE: Duration = Duration::from_secs(60);
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(4);
/// A request fails if the store is silent for this long. So a slow link only delays a download.
const SILENCE: Duration = Duration::from_secs(30);
/// A store is also silent while an upload is on its way. So one of over this many bytes is begun again with twice the time,
/// until it has [`LARGE_UPLOAD`] times as long as at first.
const SMALL_BYTES: usize = 256 << 10;
const LARGE_UPLOAD: u32 = 16;
/// How many folders [`Bucket::list_all`] lists at once.
const LISTINGS_AT_ONCE: usize = 16;

/// How to reach a store.
#[derive(Clone, Debug, PartialEq)]
pub struct Access {
    pub url: StoreUrl,
    pub endpoint: Option<Endpoint>,
    pub credentials: Option<StoreCredentials>,
}

/// `landmark` is the cluster's folder in the `store`, or an object in that.
fn check_mounted((store, landmark): &(std::path::PathBuf, String)) -> Result<()> {
    store.join(landmark).metadata().map(drop).with_context(|| {
        let folder = store.join(landmark.split('/').next().unwrap_or_default());
        format!(
            "cannot find the archive in {}. Mount its share, or create that folder to begin the \
             archive anew",
            folder.display()
        )
    })
}

impl Access {
    pub fn of(backup: &cluster::Backup) -> Option<Access> {
        let cluster::Backup { to, endpoint, credentials, .. } = backup.clone();
        Some(Access { url: to?, endpoint, credentials })
    }

    /// Finds the mistakes that show without a request to the store.
    pub fn check(&self) -> Result<()> {
        match &self.url {
            StoreUrl::Folder(_) => Ok(()),
            StoreUrl::S3 { .. } => self.s3(SILENCE).map(drop),
        }
    }

    /// Opens it for a cluster to write to.
    ///
    /// A share that is not mounted looks like an empty folder. So nothing is written while it lacks the `landmark`, which
    /// is the cluster's folder or an object in that.
    pub fn open_for(&self, landmark: &str) -> Result<Bucket> {
        let StoreUrl::Folder(path) = &self.url else { return self.open() };
        let landmark = (path.clone(), landmark.into());
        check_mounted(&landmark)?;
        Ok(Bucket { landmark: Some(landmark), ..self.open()? })
    }

    pub fn open(&self) -> Result<Bucket> {
        self.open_with(SILENCE)
    }

    fn open_with(&self, silence: Duration) -> Result<Bucket> {
        let (store, for_large) = (self.store(silence)?, self.store(silence * LARGE_UPLOAD)?);
        let runtime = Builder::new_current_thread().thread_name("bucket").enable_all().build()?;
        let root = if let StoreUrl::Folder(path) = &self.url { Some(path.clone()) } else { None };
        Ok(Bucket {
            store,
            for_large,
            silence,
            runtime,
            root,
            landmark: None,
            patience: THROTTLING_PATIENCE,
        })
    }

    fn store(&self, silence: Duration) -> Result<Box<dyn ObjectStore>> {
        Ok(match &self.url {
            StoreUrl::Folder(path) => {
                path.read_dir().with_context(|| format!("cannot open {}", path.display()))?;
                let folder = LocalFileSystem::new_with_prefix(path)?;
                Box::new(folder.with_fsync(true).with_automatic_cleanup(true))
            }
            StoreUrl::S3 { bucket, prefix } => {
                // This fails only if it has been done before.
                #[allow(
                    deprecated,
                    reason = "ring lacks post-quantum algorithms, here as between nodes"
                )]
                let _ = rustls::crypto::ring::default_provider().install_default();
                // A store that is out of reach is reported at once. `Bucket::run` waits for one that throttles.
                let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
                let store = self.s3(silence)?.with_bucket_name(bucket).with_retry(retry).build();
                Box::new(PrefixStore::new(store.map_err(explain)?, Path::parse(prefix)?))
            }
        })
    }

    fn s3(&self, silence: Duration) -> Result<AmazonS3Builder> {
        let mut builder = match &self.credentials {
            Some(StoreCredentials::File(path)) => Keys::read(path)?.builder()?,
            None => Keys::of_environment().builder()?,
            // Only a builder that has no keys asks a metadata service.
            Some(StoreCredentials::Instance) => {
                let service = std::env::var("AWS_EC2_METADATA_SERVICE_ENDPOINT").into_iter();
                service.fold(AmazonS3Builder::from_env(), AmazonS3Builder::with_metadata_endpoint)
            }
        };
        let found = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
        let found = found.iter().find_map(|key| builder.get_config_value(key));
        if let Some(text) = self.endpoint.as_ref().map(Endpoint::as_str).or(found.as_deref()) {
            let endpoint: Endpoint = text.parse().map_err(anyhow::Error::msg)?;
            let url = reqwest::Url::parse(endpoint.as_str()).context("the endpoint is no URL")?;
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint.as_str());
            if url.scheme() == "http" {
                // A machine may have no list of authorities, and only a role could need one.
                let needs_none = self.credentials != Some(StoreCredentials::Instance);
                let options = ClientOptions::new().with_no_system_certificates(needs_none);
                builder = builder.with_client_options(options.with_allow_http(true));
            }
            let host = url.host_str().unwrap_or_default().strip_prefix("s3.");
            let region = host.and_then(|it| it.strip_suffix(".amazonaws.com")?.rsplit('.').next());
            builder = region.into_iter().fold(builder, AmazonS3Builder::with_region);
        }
        // These keep the other options that the environment gives, such as a proxy.
        let [whole, each_read] =
            [ClientConfigKey::Timeout, ClientConfigKey::ReadTimeout].map(AmazonS3ConfigKey::Client);
        Ok(builder
            .with_config(whole, "1day")
            .with_config(each_read, format!("{}ms", silence.as_millis())))
    }
}

/// What lies directly in a folder, by whole names.
#[derive(Default)]
struct Level {
    objects: Vec<(String, u64)>,
    folders: Vec<String>,
}

/// All of a store. It may have folders that are someone else's, as `lost+found` is.
#[derive(Default)]
pub struct Listing {
    pub objects: Vec<(String, u64)>,
    /// The folders at its top that cannot be listed whole, and why. None of their objects is among the others.
    pub unreadable: BTreeMap<String, anyhow::Error>,
}

/// Several threads may use one at once.
pub struct Bucket {
    store: Box<dyn ObjectStore>,
    /// The same store, with the time that a large upload may take.
    for_large: Box<dyn ObjectStore>,
    silence: Duration,
    runtime: Runtime,
    /// Present if the store is a folder.
    root: Option<std::path::PathBuf>,
    /// See [`Access::open_for`].
    landmark: Option<(std::path::PathBuf, String)>,
    /// How long a request that is throttled is repeated.
    patience: Duration,
}

impl Bucket {
    /// For a caller that tries again by itself, and meanwhile says what is wrong.
    pub fn with_patience(self, patience: Duration) -> Bucket {
        Bucket { patience, ..self }
    }

    /// The object appears whole or not at all, and is durable when this returns.
    pub fn put(&self, name: &str, contents: Bytes) -> Result<()> {
        self.landmark.as_ref().map_or(Ok(()), check_mounted)?;
        let path = Path::parse(name)?;
        self.run(async || {
            let put = || contents.clone().into();
            if contents.len() <= SMALL_BYTES || self.root.is_some() {
                return self.store.put(&path, put()).await;
            }
            for doublings in 0..LARGE_UPLOAD.ilog2() {
                let limit = self.silence * (1 << doublings);
                if let Ok(outcome) = timeout(limit, self.for_large.put(&path, put())).await {
                    return outcome;
                }
            }
            self.for_large.put(&path, put()).await
        })
        .map(drop)
    }

    pub fn get(&self, name: &str) -> Result<Bytes> {
        let path = Path::parse(name)?;
        self.run(async || self.store.get(&path).await?.bytes().await)
    }

    /// The name and size of every object under a folder, at any depth.
    pub fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        if let Some(root) = &self.root {
            return self.if_mounted(folder::list_deep(root, folder)?);
        }
        let (folder, mut found) = (Path::parse(folder)?, Vec::<ObjectMeta>::new());
        // A listing of many pages goes on from where it was throttled, and each part of it gets the whole patience.
        while !self.run(async || {
            let mut rest = match found.last() {
                Some(last) => self.store.list_with_offset(Some(&folder), &last.location),
                None => self.store.list(Some(&folder)),
            };
            let before = found.len();
            loop {
                match rest.try_next().await {
                    Ok(Some(object)) => found.push(object),
                    Ok(None) => return Ok(true),
                    Err(error) if is_throttling(&error) && found.len() > before => {
                        return Ok(false);
                    }
                    Err(error) => return Err(error),
                }
            }
        })? {}
        Ok(found.into_iter().map(name_and_size).collect())
    }

    /// Every object in the store. The pages of one listing come one after another, so this lists the folders at the
    /// second level side by side. In an archive those are the shards'.
    pub fn list_all(&self) -> Result<Listing> {
        let Level { objects, folders: tops } = self.level("")?;
        let mut all = Listing { objects, ..Listing::default() };
        for (top, level) in tops.iter().zip(side_by_side(&tops, |it| self.level(it))) {
            let whole = level.and_then(|Level { mut objects, folders }| {
                for deeper in side_by_side(&folders, |it| self.list(it)) {
                    objects.extend(deeper?);
                }
                Ok(objects)
            });
            match whole {
                Ok(objects) => all.objects.extend(objects),
                Err(why) => drop(all.unreadable.insert(top.clone(), why)),
            }
        }
        Ok(all)
    }

    /// The folders directly in a folder, each by the last part of its name.
    pub fn folders(&self, folder: &str) -> Result<BTreeSet<String>> {
        let last_part = |it: &String| it.rsplit('/').next().map(String::from);
        Ok(self.level(folder)?.folders.iter().filter_map(last_part).collect())
    }

    fn level(&self, folder: &str) -> Result<Level> {
        if let Some(root) = &self.root {
            return self.if_mounted(folder::list(root, folder)?);
        }
        let folder = Path::parse(folder)?;
        let found = self.run(async || self.store.list_with_delimiter(Some(&folder)).await)?;
        Ok(Level {
            objects: found.objects.into_iter().map(name_and_size).collect(),
            folders: found.common_prefixes.into_iter().map(String::from).collect(),
        })
    }

    /// A share that has gone meanwhile has listed as empty.
    fn if_mounted<T>(&self, listed: T) -> Result<T> {
        self.landmark.as_ref().map_or(Ok(()), check_mounted).map(|()| listed)
    }

    /// Passes over those that are gone already.
    pub fn delete(&self, names: &[String]) -> Result<()> {
        let paths = names.iter().map(Path::parse).collect::<Result<Vec<_>, _>>()?;
        self.run(async || {
            let mut results = self.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok(())
        })
    }

    fn run<T>(&self, mut request: impl AsyncFnMut() -> Result<T, Error>) -> Result<T> {
        let (began, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        loop {
            match self.runtime.block_on(request()) {
                Err(error) if is_throttling(&error) && began.elapsed() < self.patience => {
                    std::thread::sleep(backoff);
                    backoff = LONGEST_BACKOFF.min(2 * backoff);
                }
                outcome => return outcome.map_err(explain),
            }
        }
    }
}

fn name_and_size(object: ObjectMeta) -> (String, u64) {
    (object.location.into(), object.size)
}

fn side_by_side<T: Send>(folders: &[String], list: impl Fn(&String) -> T + Sync) -> Vec<T> {
    let shares = folders.chunks(folders.len().div_ceil(LISTINGS_AT_ONCE).max(1));
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(shares.map(|it| scope.spawn(|| Vec::from_iter(it.iter().map(&list)))));
        threads.into_iter().flat_map(|it| it.join().expect("a listing does not panic")).collect()
    })
}

/// Whether the store has answered, and asks for the request again later. `object_store` gives the status only as text.
fn is_throttling(error: &Error) -> bool {
    let text = error.to_string();
    let has_status = |status| text.contains(&format!("status code: {status}"));
    [429, 500, 502, 503, 504].into_iter().any(has_status) || text.contains("(code: SlowDown)")
}

/// The root of a failure, in one line. A store's whole answer may quote the request's credentials.
fn explain(error: Error) -> anyhow::Error {
    let cause = anyhow::Error::new(error).root_cause().to_string();
    let field = |name: &str| {
        let (_, rest) = cause.split_once(&format!("<{name}>"))?;
        rest.split('<').next()
    };
    match field("Code") {
        Some(code) => anyhow!("the store says {code}: {}", field("Message").unwrap_or_default()),
        None => anyhow!("{}", cause.lines().next().unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// A store on loopback. `answer` gets the number and the first line of each request, and gives a status and a body.
    fn serve(answer: impl Fn(usize, &str) -> (u16, String) + Send + 'static) -> Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (count, mut stream) in listener.incoming().map(Result::unwrap).enumerate() {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let (status, body) = answer(count, &head[0]);
                let length = body.len();
                let reply = format!(
                    "HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
                );
                stream.write_all(reply.as_bytes()).unwrap();
            }
        });
        bucket_at(&endpoint, SILENCE)
    }

    fn bucket_at(endpoint: &str, silence: Duration) -> Bucket {
        let keys = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&keys, "AWS_ACCESS_KEY_ID=made\nAWS_SECRET_ACCESS_KEY=up\n").unwrap();
        let access = Access {
            url: "s3://bucket/prefix".parse().unwrap(),
            endpoint: Some(endpoint.parse().unwrap()),
            credentials: Some(StoreCredentials::File(keys.path().into())),
        };
        access.open_with(silence).unwrap()
    }

    /// A store that gives `answer` the number of each request, once it has read that, on a thread of its own.
    fn slow_store(silence: Duration, answer: fn(usize, TcpStream)) -> Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (count, stream) in listener.incoming().map(Result::unwrap).enumerate() {
                let mut reader = BufReader::new(&stream);
                let lines = reader.by_ref().lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
                _ = reader.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]);
                std::thread::spawn(move || answer(count, stream));
            }
        });
        bucket_at(&endpoint, silence)
    }

    fn begin_reply(mut stream: &TcpStream, bytes: usize) {
        _ = write!(stream, "HTTP/1.1 200 X\r\nETag: 1\r\nContent-Length: {bytes}\r\n\r\n");
    }

    fn large() -> Bytes {
        vec![0; SMALL_BYTES + 1].into()
    }

    #[test]
    fn a_download_may_outlast_the_silence_that_is_allowed() {
        let bucket = slow_store(Duration::from_secs(3), |_, mut stream| {
            begin_reply(&stream, 100);
            for _ in 0..100 {
                std::thread::sleep(Duration::from_millis(100));
                _ = stream.write_all(b"x");
            }
        });
        assert_eq!(bucket.get("part").unwrap().len(), 100);
    }

    #[test]
    fn so_may_a_large_upload() {
        let bucket = slow_store(Duration::from_millis(500), |_, stream| {
            std::thread::sleep(Duration::from_millis(1200));
            begin_reply(&stream, 0);
        });
        bucket.put("part", large()).unwrap();
    }

    #[test]
    fn one_that_is_never_answered_is_soon_begun_again() {
        let (silence, began) = (Duration::from_secs(2), Instant::now());
        let bucket = slow_store(silence, |count, mut stream| match count {
            0 => _ = stream.read(&mut [0]),
            _ => begin_reply(&stream, 0),
        });
        bucket.put("part", large()).unwrap();
        assert!(began.elapsed() < silence * LARGE_UPLOAD);
    }

    #[test]
    fn a_store_that_stays_silent_fails_the_request() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let bucket = bucket_at(&endpoint, Duration::from_millis(10));
        assert!(bucket.get("part").is_err());
        assert!(bucket.put("part", large()).is_err());
    }

    #[test]
    fn a_store_that_throttles_is_waited_for_and_one_that_denies_is_not() {
        let refusing =
            |status| serve(move |count, _| (if count < 5 { status } else { 200 }, "hi".into()));
        assert_eq!(refusing(503).get("object").unwrap(), "hi");
        assert_eq!(refusing(429).get("object").unwrap(), "hi");
        assert!(refusing(403).get("object").is_err());
        assert!(refusing(503).with_patience(Duration::ZERO).get("object").is_err());
    }

    #[test]
    fn a_listing_goes_on_from_the_page_that_was_throttled() {
        let page = |key: &str, more: &str| {
            let date = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
            let row = format!("<Contents><Key>prefix/{key}</Key><Size>1</Size>{date}</Contents>");
            (200, format!("<ListBucketResult>{row}{more}</ListBucketResult>"))
        };
        let bucket = serve(move |count, request| match count {
            0 => page("a", "<NextContinuationToken>next</NextContinuationToken>"),
            _ if request.contains("start-after=prefix%2Fa") => page("b", ""),
            _ => (503, String::new()),
        });
        assert_eq!(bucket.list("").unwrap(), [("a".into(), 1), ("b".into(), 1)]);
    }

    #[test]
    fn a_listing_by_folders_has_the_objects_at_every_depth() {
        let folder = tempfile::tempdir().unwrap();
        let url = StoreUrl::Folder(folder.path().into());
        let bucket = Access { url, endpoint: None, credentials: None }.open().unwrap();
        let deep = (0..40).map(|it| format!("c/shard-{it}/log/object"));
        let names = BTreeSet::from_iter(deep.chain(["a", "c/b", "c/d/e"].map(String::from)));
        names.iter().for_each(|it| bucket.put(it, Bytes::new()).unwrap());
        let mut listed =
            Vec::from_iter(bucket.list_all().unwrap().objects.into_iter().map(|it| it.0));
        listed.sort();
        assert_eq!(listed, Vec::from_iter(names));
    }

    /// `stat` fails on a link to itself, even for root.
    #[test]
    fn a_file_that_cannot_be_examined_fails_the_listings_that_would_lack_it() {
        let folder = tempfile::tempdir().unwrap();
        let url = StoreUrl::Folder(folder.path().into());
        let bucket = Access { url, endpoint: None, credentials: None }.open().unwrap();
        for name in ["ours/log/a", "theirs/log/a"] {
            bucket.put(name, Bytes::new()).unwrap();
        }
        std::fs::write(folder.path().join("ours/log/b#1"), "a draft").unwrap();
        std::os::unix::fs::symlink("b", folder.path().join("theirs/log/b")).unwrap();
        assert!(format!("{:#}", bucket.list("theirs").unwrap_err()).contains("theirs/log/b"));
        assert_eq!(bucket.list("nobodys").unwrap(), []);
        let Listing { objects, unreadable } = bucket.list_all().unwrap();
        assert_eq!(objects, [("ours/log/a".into(), 0)]);
        assert_eq!(Vec::from_iter(unreadable.keys()), ["theirs"]);
    }
}
