# Waits for as long as the file $1 exists. As a container's first process, it must heed SIGTERM itself.
trap 'exit 1' TERM
[ ! -e "$1" ] || echo "This node is held. Take it out of the chart's value 'held' to start it."
while [ -e "$1" ]; do sleep 1; done
