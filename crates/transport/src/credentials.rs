//! How the two ends of a QUIC connection prove who they are.

use std::sync::Arc;

use bytes::Bytes;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::crypto::{self, Session};
use rustls::client::verify_server_name;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Error;

const THROWAWAY_NAME: &str = "throwaway.waybill";

pub struct Credentials {
    accepting: Arc<QuicServerConfig>,
    trust: Trust,
}

enum Trust {
    Authority(Arc<QuicClientConfig>),
    /// The dialler trusts the certificate in its invitation. This is the one that we send.
    Invitation(Bytes),
}

impl Credentials {
    /// From the settings of the links' TCP connections. `accepting` must demand a certificate.
    pub fn certified(
        dialling: Arc<ClientConfig>,
        accepting: Arc<ServerConfig>,
    ) -> Result<Credentials, Error> {
        Ok(Credentials {
            accepting: Arc::new(accepting.try_into().map_err(|_| Error::Unsuitable)?),
            trust: Trust::Authority(Arc::new(dialling.try_into().map_err(|_| Error::Unsuitable)?)),
        })
    }

    /// For a cluster without certificates, since QUIC cannot do without one.
    pub fn throwaway() -> Credentials {
        Self::try_throwaway().expect("ring supports all that it uses")
    }

    fn try_throwaway() -> Result<Credentials, Box<dyn std::error::Error>> {
        // With this algorithm and a fixed serial number, every handshake has the same size.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let mut params = rcgen::CertificateParams::new([THROWAWAY_NAME.to_owned()])?;
        params.serial_number = Some(1.into());
        let certificate = params.self_signed(&key)?.der().clone();
        let key = PrivatePkcs8KeyDer::from(key.serialize_der());
        let mut accepting = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.clone()], key.into())?;
        accepting.send_tls13_tickets = 0;
        Ok(Credentials {
            accepting: Arc::new(accepting.try_into()?),
            trust: Trust::Invitation(certificate.to_vec().into()),
        })
    }

    pub(crate) fn accepting(&self) -> Arc<dyn crypto::ServerConfig> {
        self.accepting.clone()
    }

    /// The certificate to send with an invitation.
    pub(crate) fn to_invite(&self) -> Bytes {
        match &self.trust {
            Trust::Authority(_) => Bytes::new(),
            Trust::Invitation(certificate) => certificate.clone(),
        }
    }

    /// The settings and the name with which to answer an invitation that had `certificate`.
    pub(crate) fn to_dial<'a>(
        &self,
        name: &'a str,
        certificate: &[u8],
    ) -> Option<(Arc<dyn crypto::ClientConfig>, &'a str)> {
        if let Trust::Authority(dialling) = &self.trust {
            return Some((dialling.clone(), name));
        }
        let mut roots = RootCertStore::empty();
        roots.add(certificate.into()).ok()?;
        let dialling = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .ok()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Some((Arc::new(QuicClientConfig::try_from(dialling).ok()?), THROWAWAY_NAME))
    }

    /// Whether the other end of a finished handshake may speak for `name`. TLS has checked only
    /// that a dialler's certificate is from our authority.
    pub(crate) fn admits(&self, session: &dyn Session, name: &str) -> bool {
        let has_name = || {
            let chain = session.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
            let certificate = ParsedCertificate::try_from(chain.first()?).ok()?;
            verify_server_name(&certificate, &ServerName::try_from(name).ok()?).ok()
        };
        matches!(self.trust, Trust::Invitation(_)) || has_name().is_some()
    }
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum algorithms, which a throwaway does not need"
)]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}
