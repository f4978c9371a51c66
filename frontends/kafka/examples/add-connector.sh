jq -Rs 'gsub("\\\\\n *"; "") | gsub("\\\\\\\\"; "\\") | [splits("\n") | capture("^(?<key>[^#=]+)=(?<value>.*)")] | from_entries' debezium.properties |
    curl --fail-with-body -X PUT -H 'Content-Type: application/json' --data @- "${1:-http://127.0.0.1:8083}/connectors/shop/config"
