# Sidekiq, which reads REDIS_URL by itself. Work with `sidekiq --require ./jobs.rb`, and produce by
# running this file. ../README.md describes the job.

require "sidekiq"
require_relative "safe_sidekiq"

FOLDER = ENV.fetch("JOB_FOLDER")
PRODUCER_THREADS = 25

Sidekiq.configure_server { |config| config.redis = {network_timeout: 700} }
Sidekiq.configure_client { |config| config.redis = {network_timeout: 700, size: PRODUCER_THREADS} }

# Only to shorten the run: Sidekiq would otherwise look for due jobs every 20 s or so.
Sidekiq.options[:poll_interval_average] = 1

def record(event, name)
  File.write("#{FOLDER}/events", "#{event} #{name} #{ENV.fetch("REGION")} #{Time.now.to_f}\n", mode: "a")
end

class ExampleJob
  include Sidekiq::Worker
  sidekiq_options retry: 1
  sidekiq_retry_in { 1 }

  def perform(name)
    if name.start_with?("retried") && !File.exist?("#{FOLDER}/#{name}")
      File.write("#{FOLDER}/#{name}", "")
      record("failed", name)
      raise "the first attempt fails"
    end
    record("ran", name)
  end
end

def enqueue(name)
  name.start_with?("delayed") ? ExampleJob.perform_in(2, name) : ExampleJob.perform_async(name)
  record("queued", name)
rescue => error
  warn "#{name} #{error.inspect}"
  record("error", name)
end

if $PROGRAM_NAME == __FILE__
  names = Queue.new
  PRODUCER_THREADS.times { Thread.new { loop { enqueue(names.pop) } } }
  $stdin.each_line(chomp: true) { |name| names << name }
end
